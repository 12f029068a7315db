# Moves fail if one key is moved many times a second

**This bug is open.** The simulator found it [while datacenters were being added](../adding-a-datacenter.md). With no fault and one key, 32 moves and reschedules failed in 3 seeds of 12, as `timeout` or `unavailable`. Nothing is lost.

**Cause,** by reading only. An actor makes one change at a time, and a move takes several trips between datacenters. When one ends, all that waited go back to their gateways and race to the new home. Nothing keeps their order, so a far caller can lose until its deadline.
One that is repeated after 2.5 s, and finds that two other versions have been made, must give up, since one of them may be its own.

| Option, not built | Why not |
|---|---|
| Hand the waiting changes to the new home, in order | A change names the version that it follows, which keeps a late duplicate from undoing a later move. Only its gateway may raise that. |
| Refuse a change as `overloaded` if many wait | Callers would hear sooner, but would fail all the same. |

[A socket can starve](socket-starves-behind-moves.md) for the same reason.

**Test.** `TestNothingFailsThoughOneKeyIsMovedManyTimesASecond`, in `test/sim`, is expected to fail.
