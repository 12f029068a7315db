# A slow copy looked like overload

**How it showed.** In seed 5477011707827699311, two replicated calls that had been retried through a cut failed as `overloaded`, 3 s after it. The check of P5 allows such a call only `not_replicated` or a timeout. Neither had run, and both said so.

**Cause.** The first guess was the gateway's line, which has the same message. It is the host's `pace.tooLate`. A replicated actor that has woken runs nothing until its state is copied, and this lazy one's standby took 3 s to catch up.
Once one handler has ended, the actor no longer counts as stuck, and each waiting call with under a quarter of its time left is refused. Those had waited for the copy, and not for other calls.

**Fix.** In both SDKs the quarter is of the time that a call had left when the actor's first handler began. That covers any slow wake, and not only a copy.

The worry was that calls would then end in doubt, which is worse than a refusal. So a host was played in simulated time: calls of 10 s that all arrive at once and write, and Saves of 80 ms.
Each cell has the calls that were served, refused, and left to time out.

| The wake takes | Rule | 3 calls of 200 ms | 200 of 5 ms | 200 of 20 ms | 5 of 700 ms |
|---|---|---|---|---|---|
| 8 s | As it was | 2, 1, 0 | 10, 190, 0 | 3, 197, 0 | 2, 3, 0 |
| | Either of those below | 3, 0, 0 | 200, 0, 0 | 78, 122, 0 | 2, 2, 1 |
| 9.5 s | As it was | 2, 1, 0 | 10, 190, 0 | 3, 197, 0 | 0, 0, 5 |
| | A quarter of what was left | 2, 0, 1 | 65, 110, 25 | 17, 177, 6 | 0, 0, 5 |
| | **And at least 1/32 of the whole** | 2, 1, 0 | 50, 150, 0 | 13, 187, 0 | 0, 0, 5 |

The worry was right: a quarter of half a second does not cover a tick and two Saves. With the floor, one more call timed out than before. Its handler was slow, and had not yet been timed twice.

**That was not enough: the seed still failed.** More calls had piled up during the copy than could run in the time left. To let them wait would turn a sure "no" into a timeout, so they are still refused.
But the refusal is `not_replicated`, which ends a gateway's doubt as `overloaded` does, until the actor has run for as long as it had waited for the copy. One that is less than half busy has caught up by then.
To name each call's own longer wait was tried first. It blamed overload for a call that came late in the copy, and then waited behind the pile.

**Tests.** `TestAWaitForACopyIsNotOverload`, a story in `test/transcripts/calls.txt` for both SDKs, and the seed.

The same seed later showed a second way. A call that waited nine seconds for its copy ran out of attempts, which the host reported as `overloaded`. That now says `not_replicated` too: `TestManyAttemptsThatWaitForACopyDoNotLookLikeOverload`.
And a third: the gateway's line took the time that Saves had waited for their copies for the actor's own slowness. Its refusal says `not_replicated` while those take over half a second. The seed is the test.
And a fourth: after a cut, a lazy actor's Saves each waited only 200 ms for their copies, but so many came in a row that calls waited over a second, with handlers of 1 ms.
A host now says `not_replicated` if no handler is running while Saves await their copies. The line does if a call was held for half a second, and handlers took under half of the actor's time.
