# A certificate was said to be good beyond the end of its root

**How it showed.** An outside test of the operator's tools signed a node's request for a year, under a root that was about to end. `berth cert check` gave the later date, the node gave no warning, and then no host could connect.

**Cause.** Only the node's own certificates were looked at. Berth's authority never issues one that outlasts it, but another may.

**Fix.** The date is the earliest in the verified chain, and of several chains the best counts (`net/pki/credentials.go: firstExpiry`).

**Test.** `TestACertificateEndsWithItsRoot`.

**Cost.** None.
