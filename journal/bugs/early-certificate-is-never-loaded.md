# A certificate that arrived before it was valid was never loaded

**How it showed.** An outside test of the operator's tools renewed one from an authority whose clock was 3 s ahead. The node kept the old one until that expired.

**Cause.** Files were read again only when they changed, and time mended these.

**Fix.** Files that were refused are tried every second, and the error is still logged once (`net/pki/credentials.go: Reload`).

**Test.** `TestACertificateThatCameEarlyIsTakenOnceItIsValid`.

**Cost.** None.
