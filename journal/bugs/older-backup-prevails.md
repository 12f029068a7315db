# An older backup beat newer state

**How it showed.** In three ways. Of two files, the first to reach an actor was kept. An interrupted restore let an older file replace what the disks had left. And restored state that disks had gone back to was neither held nor replaced.

**The cause.** The home's note said how old a state was only if a loss had left it, and a restore overwrote the note.

**The fix.** One rule: state that the actor has not changed is replaced by any that is newer (`shard/home/restore.go: restorable`). The note keeps the time for restored state too, through an interrupted restore, and through another loss.
A backup carries that time. `berth restore` takes several files and starts with the newest, since a restored actor serves, and may write, at once.

**Tests.** `TestTheNewerOfTwoBackupsPrevails`, `TestAnOlderBackupNeverReplacesWhatTheDisksLeft` and `TestANewerBackupReplacesRestoredStateThatDisksWentBackTo`.
The simulator's checker forbade replacing restored state. It now allows that until the actor has written.
A second reader checked that. With a hook the checker is as strict as before. With none it trusts the home's note of the first write, which the tests of `internal/shard` check instead.

**Cost.** A new field in a backup's actors; older files are still read. If disks go back to restored state and no newer backup comes, the hook has `StateAsOf` but no `BackupTime`.

**Limit.** Backups were [ordered by the nodes' clocks](clocks-order-backups.md), which has been fixed since.

**Found in review.** Since a restore can replace restored state, two of the simulator's seeds ended with an actor whose restore had been interrupted, and which stays held until that is run again.
The simulator's operator now does that before it requires progress. The refusal used to advise a release, which does not end that hold, and now says to run the restore again.
