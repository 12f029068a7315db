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

**What is left.** That last case: if the two were cut off before the first copy and are then both lost, no survivor can tell that from a home that was cut off alone. The actor starts empty, and is given a true time.

**Test.** `TestAnActorWhoseHomeAndUnseededStandbyAreBothLostIsHeld` failed before the fix. Its second story requires that the loss of the home alone still holds nobody.

**Still open.** If a home and its new standby are cut off together and then both lost, an actor starts empty and is not held, so a write shuts its backup out. `TestAnActorIsHeldThoughItsHomeAndNewStandbyWereCutOffBeforeTheirLoss` shows it, and is expected to fail.
