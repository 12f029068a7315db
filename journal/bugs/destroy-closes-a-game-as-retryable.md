# A destroy closed a game's sockets with a retryable code

**How it showed.** An outside test of the clients found it, in both SDKs. A kind with bound sockets broadcast from a timer, and was destroyed. Its sockets closed with 1012, and not 4410, so a client could connect again and give the key a new actor.

**Cause.** A generation that is stopping refuses a queued send. That ends the instance, whose close came before the destroy's.

**Fix.** An instance that ends during a destroy posts no close. Its connections count as closing, so nothing reaches them across the gap. If the destroy fails, the next generation closes them.

**Tests.** `TestADestroyHasItsOwnCloseThoughATimerSends`, and its twin in `bound.test.ts`.

**Cost.** After a destroy that fails, such a socket hears of its end some seconds later.
