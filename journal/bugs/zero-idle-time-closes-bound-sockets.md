# An idle time of 0 closed bound sockets

**How it showed.** An outside test of the clients found it, in TypeScript. After `c.sleepAfter(0)`, an actor slept though it had a bound socket.

**Cause.** The host marks an actor whose memory it needs with the same 0.

**Fix.** A handler's time is raised to just above 0, as in Go.

**Test.** "an idle time of 0 does not close a bound socket", in `bound.test.ts`.

**Cost.** None.
