# A leader that is silent for less than the lease could cost a close hook its writes

It is what the fix of [short-block-loses-close-hooks](short-block-loses-close-hooks.md) left, and it broke W3 and W5.

**How it showed.** A tester of that fix had 40 sockets close, 10 ms apart. Each close hook worked for 3.8 s, called another actor, and then wrote. The home's three nodes were frozen just as the calls began.
On a Go host with a limit of 4.3 s, a freeze of 0.7 s lost 23 hooks for good. The same hook for a message closed 23 sockets with 1011.
On a TypeScript host with the default limit of 5 s, a freeze of 1.3 s lost 7 hooks in one run and none in another, and closed 20 sockets in a third.
With no freeze, none was lost. Nor was any when only one node was frozen for 1.3 s, or on a Go host with the default limit when all three were.

**Cause.** A host knows that its leader is silent only once its lease has lapsed, and a TypeScript host three ticks after that. A hook whose limit ends sooner is not held up (`sdkcore/host/outcall.go: pursue`), so its overrun is final.
It takes a hook that has less time left than that when the silence begins.

**The fix.** A host cannot tell a silent leader from a slow target in time, so it no longer tries. The hook for a message or a close may wait for other actors for 5 s in all, on top of its limit (`sdkcore/host/hookwait.go`, `core/hook-wait.ts`).
That is longer than the longest lease. So a silence either fits in the allowance, or is noticed and has the hook run again as before.
The hook is lent all that is left when a wait begins, and gives back what it has not used. That way the inner call's own deadline includes the allowance.

| Option | Why not |
|---|---|
| Excuse every wait | A hook whose target hangs would run again for ever. |
| Put off the verdict until the leader is heard, or the lease lapses | A silence that ends just before the limit has still used up the hook's time. |

**Cost.** A hook whose target hangs holds its actor 5 s longer. The longest hook now takes 15 s, which is under the 20 s after which a gateway closes a stalled socket.

**What the design first missed.** In Go, `ctx.Deadline()` never moves. A library that copies it, as a dialer does, would have failed after a wait, and that failure is final. It now includes the allowance, and the context is done at the real deadline.
And if pauses of the host leave no room to lend, an overrun is not the hook's fault.

**Tests.** `TestACloseHooksWritesOutlastASilenceShorterThanTheLease` and `TestOnlyTheWaitIsGivenBackToAHook`, with mutants; their likes in `held-up.test.ts`; and the conformance story `wait`.
The first used to expect a second run of the hook, and now lets the first go on. The tests of a hook that overruns while it waits now let 5 s more pass, since that is what an overrun now takes.

**Attacked.** Pauses of the host before, during and after a wait were worked through in both hosts' code. A pause in a wait uses up the allowance, but moves the deadline by as much, so the hook loses nothing.
A TypeScript test of a method had been given the extra 5 s too, and nothing showed that a method gets none. It has its old time again, and Go has `TestAMethodGetsNoTimeForItsWaits`.
