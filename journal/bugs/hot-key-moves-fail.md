# Moves fail if one key is moved many times a second

**Found by** the simulator, [while datacenters were being added](../adding-a-datacenter.md). With no fault and one key, 32 moves and reschedules failed in 3 seeds of 12, as `timeout` or `unavailable`. Nothing was lost.

**Cause.** An actor makes one change at a time, and a move takes several trips between datacenters. When one ended, all that waited went back to their gateways and raced to the new home.
The nearest won, and one that had lost several times also backed off for longest. So a far caller could lose until its deadline.

**Fix.** Marking takes a round trip from the new home to every datacenter, by when all that were sent away from the old home have arrived. It is the same for every destroy and move, and stops nothing.
So until a change is marked, it gives way to any whose caller has less time left (`home/turn.go`). A gateway that is told of a newer version tries again at once.
A change with under 1.5 s left takes nobody's place. In an overload every change would otherwise begin just as its caller gave up, and none would be answered.

Each attempt still names one version, and passes the same checks, so nothing about repeats has changed.

| Also tried or considered | Why not |
|---|---|
| Order them by `Ask.deadline` | Built. Ten moves still failed, since most seeds drop readings of clocks on purpose. `Ask.left_ms` needs no translation. |
| Hand the waiting changes to the new home, in order | A change names the version that it follows, which keeps a late duplicate from undoing a later move. Only its gateway may raise that. |
| Refuse a change as `overloaded` if many wait | Callers would hear sooner, but would fail all the same. |

**Cost.** One optional field. A node of an earlier release does not send it, and its changes race as before. An actor still makes only about three moves a second, so those beyond that time out.

**Tests.** `TestNothingFailsThoughOneKeyIsMovedManyTimesASecond`, in `test/sim`, whose slowest move now takes 4.9 s. It also passed once with 150 seeds. `TestOfTwoMovesThatMeetTheOneThatIsDueSoonerGoesFirst`, in `internal/shard`.

**Still open.** Changes that come faster than they can be made time out, and so did about 1% of [the calls beside them](socket-starves-behind-moves.md). No test shows that yet.
The simulator's test passes with four times its rate, and with only calls and moves, probably because it bounds what each datacenter has waiting for a key.
