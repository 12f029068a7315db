# Small gaps in access control

**Open.** A token without `move` can choose a new actor's home. Key files that anyone can read are accepted silently. Inspections lack `Cache-Control`, `/console/%ff` gives 500, and administrative actions leave no line in the log. Tokens with no subject share idempotency keys. `--url` with no scheme sends a token in the clear.

**Cause.** Each is a check that was never added.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. `TestSmallGapsInAccessControlAreClosed` in `e2e`.
