# A backup that began first replaced the file of a later one

A tester of the operator's tools found it, with no fault until the loss.

**How it showed.** A scheduled backup, slowed by `--rate`, read an actor. The actor then wrote, and a backup by hand to the same name had that write. The first ended last, and replaced the file. Both exited with 0.
After the datacenter's disks were lost, the restore gave the older state.

**The cause.** Before it replaces a file, the command asks whether a loss has taken writes that the file has. It assumed that the file was older than its own beginning, and nothing made that so.

**The fix.** A command holds a lock on the name from before its first question until the file is in place (`ops/cli/lock.go`). A second one says that it waits, and so begins after the first has ended. That needs no clock.
The lock ends with its process. Salvage takes it too, since two of those could have chosen one unused name.

**Tests.** `TestABackupThatBeganFirstDoesNotReplaceALaterOne` failed before, and has a mutant. The tester's script, on separate processes, now restores the later write.

**Attacked.** A tester found three faults in the first form of the lock, which are mended, each with a test in `lock_test.go`. Its file was `NAME.lock`, so a job under `flock NAME.lock` waited for itself.
A file that root's killed command had left failed every backup of another user. And if the file was removed while it was held, the loss came back; that command now fails, and replaces nothing.

**Cost.** A backup waits for another to the same name, even for one that is stopped. The folder must allow locks, or the command fails and says so. A file system that is shared between machines must pass them on.
