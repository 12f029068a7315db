# A backup passed for whole while actors awaited recovery

**How it showed.** By reading what a backup does with an actor that has no state, and then in a test. A datacenter is declared lost, an operator runs `berth restore release`, and a backup of the standby follows.
It had nothing of an actor that had been adopted and was waiting out its 30 s, and named no omission. So it would have replaced the last file.

**Cause.** A backup names an actor that it lacks only while that is held for a restore. Before there were copies, a release meant that such an actor had no state to lack. Now it may have all of it, in a copy, and a release does not end that wait.
Recovering millions of actors takes minutes, and a second outage can make it hours.

**Fix.** A backup names an actor of its datacenter that has no state and awaits recovery, and an orphan of which it holds a copy. The sweep ends both by itself, so backups become whole again unasked.
Naming every orphan lost: one that has no copy is adopted only when it is called, which may be never.

**Test.** `TestABackupNamesAnActorWhoseStateIsOnlyInACopy` in `internal/shard`.
