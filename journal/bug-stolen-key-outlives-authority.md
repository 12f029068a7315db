# A stolen node key outlasts its authority

**Open.** A connection that was opened with a stolen node key can still write after the certificate authority has been replaced.

**Cause.** A certificate is checked only at the handshake.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestReplacingTheAuthorityShutsOutAStolenKey` in `e2e`.
