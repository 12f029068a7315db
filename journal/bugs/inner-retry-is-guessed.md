# A host had to guess whether a handler's call is a retry

It is what [refused-inner-call-writes-twice](refused-inner-call-writes-twice.md) left. A tester who attacked that fix found it.

**The cause.** A handler's calls with one target, method and body are told apart only by their order. After one has failed, the next may be its retry or other work, and a host cannot know which.
It takes it for a retry after a refusal, and for other work after any other error.

**How it shows.**

- A handler retries after a final error such as `quota_exceeded`, or after `disk_full`, `timeout` or `"maybe"`, and that writes. Its host dies, and the next run's first call writes again.
- A handler asks a counter for a number for each of two items, and skips an item if it is refused. The first run gives A the number 1, and its host dies. In the second, A's call is refused, and B's gets the 1 from the receipt.
  That was shown on real processes in both SDKs, and **is new with the fix**. The fix was kept, since to retry after overload is far more common than to skip one of several identical calls.
- By reading, and also new: `overloaded` or `unavailable` can, rarely, follow a run of the other handler. If its own calls are then undone, a retry is told from their receipts that they succeeded.

**What was tried.** Taking the call after nearly every `"no"` for a retry mended the first case, but for `"maybe"`. It gave the third with no fault at all, and was undone.

**The fix.** Only the handler knows what it means, so it now says. It may give a call an ID, which takes the place of the number in the idempotency key. A number is never given back.
Once Berth has failed a call that has no ID, the next like it in that run is refused with `bad_request`, and the error asks for an ID. So a wrong guess has become a loud failure that writes nothing.
The other handler's own `actor_error` or `bad_request` is an answer, so "get, create, get" still works.

The commonest reason for a handler's own loop was overload, which the Go host passed straight on. It now retries that within the client's budget, one for the whole host.

**What the design first missed.**

- A call that the Go host refused because its handler had 256 under way took no number. A handler that skipped it gave its key to the next, which is the second case above. It now counts as failed.
- In TypeScript the IDs `0` and `""` were taken for none, and every object would have been the same ID. An ID must be a string that is not empty and that UTF-8 keeps.
- The ID `"0"` must not be the first unnamed call, so an ID follows `=` in the key.

**Deploys.** The nth unnamed call has the key that it always had, so a handler that an old host began is not repeated by a new one. An old run that had given numbers back used only a beginning of the same numbers.
Giving a call an ID changes its key. To give the first ID the number 0 would bridge that, but the key would then depend on the order of the calls, which is the bug. The changelog says so instead.

**What is left.** A handler that repeats a call until it likes the other actor's own answer still needs an ID, and nothing can warn it.

**Tests.** `TestEachPieceOfWorkHasOneKeyInEveryRun` tries every pattern of failures in a handler's first four calls, with five errors, retrying and skipping, with IDs and without. It has a mutant.
`TestInnerKeysAreThoseOfEveryOtherHost` and its like in `inner-call.test.ts` hold both SDKs to the same keys, which were worked out from the protocol's text. The conformance story `named` kills a host of one language and reruns the handler in the other.

**Attacked.** Both hosts were read for retries after `"maybe"` and for second runs, and no new fault was found. The replaced tests had dropped identical calls that are under way at once, and in Go the call after an answer.
`TestOnlyAnAnswerOfItsTargetLetsTheSameCallFollow` and `inner-call.test.ts` have them again. [Naming a call in a deploy](naming-a-call-repeats-it.md) is now a known issue.

## One ID, another body

An outside test of the known issues showed it on real processes. A handler made one call with an ID, whose body held the time. Its host died, the request succeeded, and the account was charged twice.

**The fix.** The key still names the body, so that saved receipts match and no call gets [another body's reply](inner-call-wrong-receipt.md). A named call now also carries a hash of all but its body (`Family.bodies`), and passes it down.
Whoever writes leaves a mark of that, and refuses another body with `idempotency_key_reused` and `"maybe"`. Each refusal renews the mark, or an alarm would get through after ten minutes.
To refuse two bodies at the caller too was left out: it would also refuse reads, and a second try with a lower amount.

A loop that has no ID, and goes on until it likes an answer, stays as it was. Its calls are as much other work as those of a loop that counts.

**The tests.** `TestANamedCallWithAnotherBodyIsRefusedForAsLongAsItIsRepeated` and `repeated-work.test.ts`.

**The cost.** 72 more bytes of marks for each named call in a chain. A program that uses one ID for several bodies now gets an error.

**Still open.** A handler that runs again can write twice to another actor, if its call has no ID and it changes the body or loops until it likes the answer. Give such calls IDs. `TestACallWithNoIDChargesOnceThoughItsBodyChanges` shows it, and is expected to fail.

**Why no host can tell a changed body.** Take two alarms. One charges once, with the time in the body. The other charges for the newest unpaid item, and another item comes between its runs.
Each sends one body in its first run, fails, and sends another in its second, to the same actor and method, with no ID. With the right bytes, every message and saved entry is the same in both.
The second alarm's new call is promised to run ("another body is another call"), so the first's runs too. Refusing both stops the second for good, and [replaying the first reply](inner-call-wrong-receipt.md) loses its charge.

**Why no host can tell the loop.** A second reading proposed that a call which wrote nothing leave [the mark that a client's does](repeat-charges-and-says-sold-out.md), so that the next run's first call gets its first answer again. That breaks other programs.
Take two alarms. One asks for a seat until it gets one. The other asks for a seat for each of two guests, and fails unless both have one. In the first run of each, the first call is refused and the second succeeds, and the run then fails.
In the next run, each makes the same first call, and there is a seat. Every message and saved entry is the same in both. The host has three things that it can do:

| It | The loop | The two guests |
|---|---|---|
| Runs the call, as it does | Takes two seats | Right |
| Gives it its first answer | Right | The first guest is refused in every run, so the alarm never ends. A call that did not write is promised to be made anew. |
| Gives it the second call's reply | Right | The first guest gets the seat that the first run gave to the second. A call that wrote is promised its own first reply. |

To refuse the call loudly ends neither alarm. Only an ID says which is meant. `TestACallThatWasRefusedIsMadeAnewThoughALaterOneWrote` holds the second alarm to its promise, and `TestALoopWithNoIDTakesOneSeat` is expected to fail.

**That leaves out a run whose host dies.** Only the run after it could be given the first answers again. The loop would then take one seat, and the two guests would fail once more and be right in the run after.
That costs a commit for each call that wrote nothing, and a record of which runs have failed.

**It was built in Go, for refusals, and taken out.** Before the same call followed a refusal, the caller saved a mark of that, under the call's key and its alarm's count of failures. A run that found the mark got the refusal again and sent nothing.
After a host's death that gives the loop its first answer, and then the second call's receipt. But the two guests make the same calls up to that death, so the first guest was refused though there was a seat.
An alarm has a run after that one. A client's request has none, and ends with that refusal. The documents of 0.2.0 promise that such a call is made anew, and say of the loop that it needs an ID, so this takes from a program that follows them.
Every "get, create, get" also waited for one more commit. `TestARefusedCallIsMadeAnewAfterItsHostHasDied` failed with that design, and now holds the promise.

Only reasoned about: the later call could carry the earlier answers to its target, which would save them with its write. That spares the commit, and replays only if a write followed. It refuses the same guest.

## A changed body now fails a call

The argument above is that no host can tell a changed body from other work, so one of two programs must lose. For an alarm the loser would be stopped for good. A call has a caller who can be told, and who can ask again under a new key. So for calls, an error is now chosen over a silent second write.

**The fix.** A call with no ID has a place: its position among its run's calls to that actor and method. It passes its place down, and whoever writes leaves a mark of it. A call that finds its place taken by another body fails if it would write, and so does its outer call, whatever that handler returns (`places.go`, `places.ts`).

Each part of that answers a way in which a simpler rule would refuse a program that is right:

| Simpler rule | Whom it would refuse | So |
|---|---|---|
| Treat the position as an ID, and refuse before the handler runs | A target that skips work by an ID in the body, which the guide recommends | A displaced call runs as one that may only read. |
| Go by position alone | Goroutines, whose calls come in [another order in each run](inner-call-wrong-receipt.md) | Calls that are under way together share their places. A displaced one tries the others', and waits a second for more. |
| Count the writes, in place of positions | The two guests above: the first call wrote nothing, and the second did | A call that wrote nothing takes no place. |
| Refuse a run's second identical call, as a review proposed | Every loop that counts | Identical calls keep their numbers, and the loop stays open. |
| Apply it to all handlers | An alarm that sends whatever is pending | Work that Berth repeats has no places, nor have the calls that it leads to. |
| Reuse `Family.bodies` | Goroutines again, since a host of 0.3.0 would refuse without saying which place | A new field, which an older node or host ignores. |

Sharing is enough. If two runs make the same n calls and w of them wrote, those w have receipts, and n − w places are free for the others. Each place is offered to its own call and to one displaced call, so none is passed over.

**Who loses.** A handler that calls one actor and method in turn, in an order that varies, and whose first run ended partway: that worked, and now fails with a message that asks for IDs. So does one whose second run rightly sends more in one body. The changelog has the step.

**What is left.** Alarms, steps, hooks and socket events, and the loop. Both expected failures remain. Among calls that are under way together, a changed body may take the place of one that the first run never saved. That writes twice, and the outer call fails only if another call then finds no place.

**The cost.** One more mark for each inner call that writes, and two for each call above it in the chain, so such an actor reaches its host's limit on receipts at half the rate. Not measured. A call that fails waits a second first.

**A wrong guess.** The Go host first took the refusal for a `"maybe"`, as the error says, and so began an inquiry before it tried another place. No attempt can write in a place that is taken.

**The tests.** `places_test.go` and `places.test.ts`, two mutants, and the story `changed`, which kills a host of one language and runs the handler again in the other.
The story `resend` sent its new body in the second place, which is now refused, and sends it in the fourth. The first audit names its run in half of its inner bodies. It now accepts this error, but only with its words, and only if an inner call of that request has run with two bodies. At first any two runs were enough, and a second reader saw that this would excuse the refusal of a body that had not changed.
