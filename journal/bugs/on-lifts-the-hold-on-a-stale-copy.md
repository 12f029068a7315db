# Turning the standby on ended the hold on a copy from before an "off"

Found by an outside test of the standby.

**How it showed.** Actors were recovered from such copies, and rightly held. After `--standby on` they took writes, which shut their newer backups out.

**The cause.** [The rule for "off"](../turning-the-standby-off.md) bred this. Its hold went by the present setting.

**The fix.** The note records that the copy outlasted an "off": it was recovered under one, or is from before the setting that its adoption names. Only a restore or a release ends that hold.

**What lost.** Holding every copy from an earlier setting would also stop actors whose home was lost before the "off".

**Cost.** An optional field in the note, and one in the adoption.

**Test.** `TestTurningTheStandbyOnEndsNoHoldOnACopyFromBeforeAnOff`.
