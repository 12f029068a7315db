# A failed call's message left through a connection that was kept

**How it showed.** An outside test of the clients found it, in both SDKs. A kind with bound sockets kept a connection outside any local. A method wrote, sent "paid" through that, and failed. The client got "paid", and nothing was saved.

**Cause.** Such a send is queued on the instance, which ended at a handler's failure only if that handler had got it or a local. An instance that was kept had the same flaw.

**Fix.** A handler that queues anything counts as having got the instance. One that has been given up on ends it at once.

**What lost.** To count whatever is queued while a handler runs. A game's timer would then turn each refused connect into the end of all its sockets.

**Tests.** `TestNothingThatAFailedHandlerHasQueuedTakesEffect`, and its twins in `kept.test.ts`.

**Cost.** Go cannot name a goroutine, so it walks the stack of each send that comes while a handler runs, until that handler has used the instance. A goroutine that a handler starts counts as a timer.
