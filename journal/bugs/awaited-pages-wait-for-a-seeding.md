# A large state that callers waited for shared a seeding's budget

**How it showed.** At full size, one busy actor answered nothing for 30 s after its home's standby was declared lost. Its node had begun to send two states in pages just then, and was seeding a new standby at about 1,200 keys a second in each shard.

**The likely cause.** A small state that a caller waits for is sent at once. But the pages of a larger one were background work, in the same steps as the seeding's scan, which may use a step up. An actor of 45 calls a second has more than a page of receipts alone.
The run was not repeated, so that this was its cause is a guess. A test with a starved budget showed such a wait.

**The fix.** Those pages are sent as awaited small states are, outside the budget, with up to a third of the leader's time (`standby/send_whole.go: sendAwaitedPages`).

**Test.** `TestALargeStateThatACallerWaitsForDoesNotWaitForSpareTime`, with a mutant.
