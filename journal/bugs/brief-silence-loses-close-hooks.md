# A leader that is silent for less than the lease can cost a close hook its writes

**Open.** It is what the fix of [short-block-loses-close-hooks](short-block-loses-close-hooks.md) leaves, and it breaks W3 and W5.

**How it showed.** A tester of that fix had 40 sockets close, 10 ms apart. Each close hook worked for 3.8 s, called another actor, and then wrote. The home's three nodes were frozen just as the calls began.
On a Go host with a limit of 4.3 s, a freeze of 0.7 s lost 23 hooks for good. The same hook for a message closed 23 sockets with 1011.
On a TypeScript host with the default limit of 5 s, a freeze of 1.3 s lost 7 hooks in one run and none in another, and closed 20 sockets in a third.
With no freeze, none was lost. Nor was any when only one node was frozen for 1.3 s, or on a Go host with the default limit when all three were.

**Cause.** A host knows that its leader is silent only once its lease has lapsed, and a TypeScript host three ticks after that. A hook whose limit ends sooner is not held up (`sdkcore/host/outcall.go: pursue`), so its overrun is final.
It takes a hook that has less time left than that when the silence begins.

**Why it is open.** No fix has been tried. Until then a host cannot tell a silent leader from a slow target, and a hook that was excused for every wait could run for ever.
The host could put off its verdict until it next hears from the leader, or its lease lapses.

**Test.** `TestACloseHooksWritesOutlastASilenceShorterThanTheLease` in `internal/sdkcore/host`, which is expected to fail.
