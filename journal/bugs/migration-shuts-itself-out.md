# A restore into another cluster shut its own actors out

Found by an outside test of the operator's tools.

**How it showed.** 300 subscriptions had schedules that called 300 accounts. After a migration by the runbook, about 100 accounts served empty, and the restore said that their keys had other actors.

**The cause.** An imported actor's overdue alarms ring as soon as it has its state. Their calls created actors under keys that the import had yet to reach.

**The fix.** The command first claims every key (`Restore.claim`). An actor that an import has made was already held until it had its state, so a call to it now waits. Actors with alarms or tasks get their state last, and a step that meets a held actor loses no try.
If some key cannot be claimed, those of its namespace are not given theirs, unless the operator says `--skip-failed`.

| Option | Verdict |
|---|---|
| Suspend the namespaces meanwhile | That disconnects hosts, so actors would get no failover lease. It stops a live tenant under `--as-new`, and a repeat could lift an operator's own suspension. |
| Hold every imported actor by a saved flag, until a last pass clears it | No early actor would meet a held one. But the flag must travel with copies and backups, and clearing it is a new revision of every state. |
| Only order the actors | Two actors with alarms may call each other. |

**The test.** `TestAMigrationKeepsActorsThatCallEachOther`.

**The cost.** The files are read twice more, and `--actors` paces each actor twice. It needs version 3 of the cluster, since an older node would take a claim for an empty state.
An interrupted restore leaves all of its keys held, and not only a few, until it is run again.
