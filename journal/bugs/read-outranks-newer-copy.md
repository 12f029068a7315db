# A read on old disks outranked the newer copy and the backup

Found by an outside test of copies.

**How it showed.** A home went back to old disks while its standby was down. An actor was read once, and slept. It never got its four later writes back, and its backup was refused as older.

**The cause.** The host saves its age before sleep. That Save had a number of the new life, which passed for a write, and ended the wait for recovery.

**The fix.** While some datacenter has yet to answer a rejoin, a Save with no write keeps the number of the last write (`home/revision.go: lastWrite`). Recoveries, backups and salvage go by that, and copies carry it. See [the rule](../notes-travel-with-copies.md).

**What lost.** Letting hosts sleep without tidying would miss fences and connects, and old hosts. Keeping the number only at home would let a copy of the read, in another datacenter, win the recovery.

**Cost.** 16 more bytes in such a Save. It needs cluster version 3.

**Test.** `TestAReadOnOldDisksOutranksNoNewerState`.
