# Two commands that issued a node's certificate at once left a key that did not fit it

**How it showed.** A review of [unlisted nodes](added-node-goes-unlisted.md) suspected it. With four at once, a test then got "private key does not match public key".

**Cause.** The key and the certificate are two files, and each command replaced them in turn. `berth cert authority` had the same race.

**Fix.** Both lock the folder while they write (`ops/provision/identity.go`).

**Test.** `TestCertificatesThatAreIssuedAtOnceLeaveAPair`.

**Cost.** None.
