# A deploy that names a call can make it twice

It is what [inner-retry-is-guessed](inner-retry-is-guessed.md) left, and is open.

**How it shows.** A handler's call with no ID writes, and its host dies before the handler's own writes are saved. A host whose program gives that call an ID runs the handler again, and the call writes again.

**Cause.** The ID takes the place of the call's number in its idempotency key.

**What would not do.** A named call could also look for the receipt of the number that it would have had. But that depends on the order of the calls, so a handler that skips one would get another's reply, in every run and not only across one deploy.

**What to do.** Stop old hosts in good order, so that their handlers finish. If an alarm that makes such a call is failing, let it succeed first.

**Test.** `TestADeployThatNamesACallDoesNotMakeItAgain`, which is expected to fail.
