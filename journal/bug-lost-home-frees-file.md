# The release of a lost datacenter frees a file that an earlier loss needs

It is open. A tester of [restore-frees-newer-file](bug-restore-frees-newer-file.md) found it, on separate processes.

**How it shows.** An actor loses a write when b's disks go back, is restored from an older file, and moves to c. Then c is declared lost, and an operator releases only c, without restoring the actor.
The next backup of a replaces the only file with that write, though b's loss has not been released. Without c's loss, the file is kept.

**The cause.** The note that named b's loss was in c. An adoption also clears the binding's stays (`directory/lost.go`), by which [the same case with old disks](bug-second-loss-frees-file.md) is fixed.

**What was considered.** No fix has been run. Keeping the stays would mark the adopted actor for late losses of state that it no longer has, and `--afresh` for c alone would no longer start it.
Adding them to the binding's lost lives would hold the actor itself for rejoins that lost nothing. What is left to try is a list of its own in the binding, which only keeps files. That changes what is stored.

**Test.** `TestTheReleaseOfALostDatacenterFreesNoFileThatAnEarlierLossNeeds` in `internal/shard`, which is expected to fail.

**Until then.** Restore every file, or copy it aside, before any release.
