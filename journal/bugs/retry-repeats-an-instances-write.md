# A retry repeated a write that its handler had queued

Found by an outside test of the clients.

**How it showed.** A method scored a goal in a game that saves through its instance. The reply was lost, the SDK retried, and the game had two goals.

**The cause.** The call itself wrote nothing, so it had no receipt.

**The fix.** A call that queues a transaction or a send through the instance counts as one that wrote. TypeScript knows whose code queues it. Go takes any that is queued while a handler which has used the instance or a local is running.

**The tests.** `TestARepeatOfACallThatWroteThroughItsInstanceDoesNotRun` and `repeated-work.test.ts`.

**The cost.** Such a call waits for a commit.
