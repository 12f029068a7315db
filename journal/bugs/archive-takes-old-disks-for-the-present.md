# An archive recorded a state that a newer copy was about to replace

The audit of the promises found it, before any release had the archive.

**How it showed.** A home's disks went back 8 s. Its actors waited up to 30 s for their copies, and came back with all their writes. But a restore to a time in that wait gave seven of them the state of the old disks, in which they had not stood since before the fault, and said no gap.

**The cause.** A pass reads as a backup does, and a backup omits an actor that awaits recovery only if it has no state at all. That is harmless in a backup, whose states are ordered by revision when they are restored. An archive also says when a state held.
The listing had the same fault: if the old disks had just the state of the last pass, the actor passed for unchanged, in a pass and in the plan of a restore.

**The fix.** `shard/home/unsettled.go` says which actors a copy may yet replace. For an archive those are omitted, whatever state they have, and the listing marks them. So the wait is a gap, each pass tries again, and a restore does not overwrite one before it has been recovered and archived.

**Tests.** `TestAPassTakesNoStateThatACopyWillReplace` in `internal/shard`, with a mutant. A later failure of the audit's scenario was [most likely its checker's](archive-wrong-once-after-old-disks.md).
