# An actor started empty when its home and a new standby were both lost

This was left over from [the fix for old watermarks](old-watermark-starts-actors-empty.md), and was never released.

**How it showed.** A home replaced its standby. An actor was created, wrote, and was copied to the new one. Both datacenters were lost before the seeding had ended. The actor started empty, and its first write shut its backup out.

**The cause.** A standby announced only its watermarks, and has none until it is seeded. So the former standby's watermark passed for the latest. A datacenter that stands in for a silent standby never has one, so the same went for a `replicated` write that had gone there.

**The fix.** A holder that takes copies for which it has no watermark announces itself to the others, at once and then every second (`shard/standby/hold_partial.go`). A watermark from before that no longer counts once that holder has been declared lost, or has had to rejoin.

| Option | Verdict |
|---|---|
| End the old watermark as soon as a new stream begins | Rejected. A home that has lost its disks begins a new stream, and needs the old watermark to recover the actors that had saved nothing. Its seeding cannot end before that. Every single loss during a seeding would need an operator too. |
| Believe the old watermark if the latest holder answers | Rejected. A standby in between may have had the copy, and be lost. So each holder is remembered. |
| Acknowledge nothing until others have saved the announcement | Rejected. Two datacenters that are cut off together would then copy nothing, which loses more than it saves. |

**What that left.** That last case: the two were cut off before the first copy, and were then both lost. No survivor has heard the announcement.

**The second fix.** But the survivors do know that a second datacenter has lost its data. A holder saves, with each watermark, the lives that it knew of. The watermark shows no actor to be empty once another datacenter has been declared lost, or has reported a loss, in a later life.
It becomes final, and is passed on, once its home has been declared lost and all the others have been heard from since. So a later loss still holds nobody.

**Cost.** If two datacenters are lost together, their actors that had never saved wait for a release, whichever were the standbys. Two that are destroyed at once look just like two that were cut off first.

**Test.** `TestAnActorWhoseHomeAndUnseededStandbyAreBothLostIsHeld` failed before the fix. Its second story requires that the loss of the home alone still holds nobody.

`TestAnActorIsHeldThoughItsHomeAndNewStandbyWereCutOffBeforeTheirLoss` failed before the second.
