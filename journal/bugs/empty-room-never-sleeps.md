# A library's timer kept an empty room awake for ever

**How it showed.** The guide's game broadcasts a frame from a timer. After its last player had left, its actor never slept, so the game was never stopped. Every room that had ever been opened went on using its host's time.

**Cause.** Queued sends are a call, and the end of any call counted as use.

**Fix.** Queued sends do not count while the actor has no socket. Transactions still do, since a sleep would drop the work that they save. Never counting sends would have made a room that only listens the first to go when its host is short of memory.

**Test.** `TestATimerThatSendsToNobodyDoesNotKeepItsActorAwake` in `actor/actortest`, and the same in `live.test.ts`.
