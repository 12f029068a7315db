# The text of an unexpected exception reaches the caller

**Open.** The text of a panic, or of an unexpected exception, goes to the caller, and may hold secrets.

**Cause.** Both SDKs use that text as the detail of `actor_panic`.

**Fix.** None has been tried yet.

**Tests,** which are expected to fail. "The text of an unexpected exception stays out of the caller's error", in `overrun.test.ts`.
