# A clock that is wrong can have a backup replace newer state

It is fixed for the operator's clock, and **open** for the nodes'. A tester of the operator's tools suspected it, and a test of the shard confirmed it.

**How it shows.** A restore replaces state that an actor has not changed since a loss or a restore, if the file is newer. It compares the file's date with that of the disks, of an overwrite, or of another file.
If the file was dated by a clock that was ahead, it replaces newer state, or undoes an overwrite. If that clock was behind, the restore prints `newer:` and leaves the actor without the file's writes.

**The cause.** Those dates are on different wall clocks. The file's was on that of whatever machine ran `berth backup`.

**The fix, in part.** The command dates a file by the moment at which the first leader to answer proved its lead (`backup/take.go: begin`). Every actor is read after that, so the file has all that was acknowledged before.
The operator's clock now counts only if that leader has an older build.

**What is open.** Two nodes' clocks may differ, or one may be set back. The order is then wrong for states that are closer in time than that error.
An order with no clock would be by the binding's version, and then by the home's beat. Files, notes, losses, overwrites and salvage would all have to carry that, and still be compared with those that have only a time. It has not been built.

**Tests.** `TestTheOperatorsClockOrdersNoBackup` in `internal/shard`, with a mutant, and `TestABackupIsDatedByTheClustersClock` in `internal/cli`. `TestTheNodesClocksOrderNoBackup` is expected to fail.

**Cost.** An optional field in `BackedUp`. The file's format is the same.

**Until then.** Keep the nodes' clocks in step. If one has been wrong, take a backup before you restore: `--overwrite` can then choose either state.
