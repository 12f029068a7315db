# Aliases miss some repeats, and take some other work for one

It is what [naming-a-call-repeats-it](naming-a-call-repeats-it.md) left.

**How it shows.** Each case needs a handler that runs twice, and makes a call with an ID in one run and an identical one without in the other.

| First run | Second run | Result |
|---|---|---|
| A loop with no ID writes on its sixth try. | The call has an ID. | It writes twice. |
| The last of a chain of three calls writes on its second try. | All three have IDs. | It writes twice, since only 32 of 215 aliases are kept. |
| Of two concurrent calls, only the one with an ID writes. | The one with no ID starts first. | That is refused as done, and never writes. |
| The first of two calls with no ID writes. | Both have IDs. | The second is refused too. |

**Cause.** A call with no ID is known only by its number, and nothing says whether the next number was a retry or other work. Aliases guess that the first five were retries.

**Still open.** More aliases would only move the limit, and each adds a receipt to every named write. A receipt under a key with no number would cover any try, but the hosts of 0.1.0 save none, and it would refuse still more other work.
The last two cases send exactly what a true repeat sends, so only the program can tell them apart, by giving separate work separate bodies.

**Test.** `TestAliasesTellEveryRepeatFromOtherWork` in `internal/sdkcore/host` is expected to fail in each case.
