# An old watermark started actors empty when a home and its standby were both lost

Found by review before the code was released. The design had listed the first case as a loose end.

**How it showed.** An actor that had state, and perhaps a backup, started empty. A kind with no hook for lost state was told nothing, and its first write shut the backup out. It should have been held for a restore.

**The cause.** Any watermark that anybody had was taken as proof that an actor with no copy had saved nothing. With the standby gone, two kinds of old ones were left.

- A former standby's. [A release ends it](watermark-outlives-its-copies.md), but one that had no copy in that shard releases nothing, and one that is out of reach hears nothing.
- That of the datacenter which the home had replaced. It is passed on to everyone and kept for ever, so after one replacement this was certain for every actor that was created there.

**The fix.** A standby announces its watermarks to the other datacenters: at once for a new stream, and then every 30 s. A recovery asks them all anyway, and now believes a watermark only if none of them has heard of a later one.

| Option | Verdict |
|---|---|
| Hold every actor with no copy once a second datacenter is lost | Rejected. That one is mostly not the standby, and each actor that had never written would need an operator. |
| Let a holder drop its watermark when the home's stream has been silent for long | Rejected. A home that is rejoining is silent too, and needs that watermark. It also misses a holder that was away. |
| Let the home tell a former standby | Rejected. That misses one that is away, and what was passed on. |
| Compare the streams' numbers | Rejected for the beats. A namespace can return to an older stream. |

**What is left.** Until a new standby has been seeded it announces nothing. If it is lost together with the home before then, the former standby's watermark counts, as its older copies do. The time that the actor is given is true. [That was fixed later.](unseeded-standby-starts-actors-empty.md)

**Test.** All three stories of `TestAnActorWhoseHomeAndStandbyAreBothLostIsHeld` failed before the fix.
