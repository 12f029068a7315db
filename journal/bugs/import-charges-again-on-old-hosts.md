# An imported alarm charged again on a host of 0.2.0

Found by an outside test of upgrades. It is what [import-repeats-an-alarms-call](import-repeats-an-alarms-call.md) left, and what that fix bred.

**How it showed.** An alarm charged a wallet and then failed. If it had done so before an import, a host of 0.2.0 charged again afterwards. If it first rang on such a host after the import, a new host charged again.

**The cause.** An import puts the source's ID in the alarm's token. A new host makes keys of that ID, and an old one of the new actor's ID and the whole token. No token makes an old host give the source's keys.

**The fix.** A host now says that it knows such tokens, and the home looks at its hosts as it takes each page (`home/importedalarms.go`). Beside an old one, it refuses an actor whose alarm has failed, and gives other alarms a token that all releases read alike.
To refuse every actor with an alarm would have stopped the restore of any program on 0.2.0 that has a schedule. To choose in the command, by whether an alarm was due, would have cost new hosts their keys, or refused any backup that is a day old.

**Hosts that start later.** The home saw only the hosts that it had then. Now it never places an imported actor on an old host while an alarm has such a token. It looks at the alarms only if its choice fell on one.
To do so only for alarms that have failed would let one first ring on an old host, and charge again on a new one.

**A new leader** knew a host's release only from its heartbeats, and took one that it had not heard for new. A test showed it taking a failing alarm beside old hosts. It now answers `unavailable` until it has heard them all, and the command asks again.

**The command of 0.2.0** sends entries as they are and claims no actors, which brings back the fixed bugs of imports. The new one says that it does better, and after `berth upgrade finish` a node refuses any other.

**The tests.** `TestAnImportGivesAnOlderHostNoAlarmWhoseCallsItWouldRepeat`, `TestAnOlderHostThatStartsAfterAnImportGetsNoAlarmBetweenTries`, `TestANewLeaderTakesNoAlarmBeforeItKnowsItsHosts` and `TestAnUpgradedClusterRefusesAnImportByAnEarlierCommand`.

**The cost.** The fields `keeps_alarm_keys` and `inherits`, and those refusals. A refused actor stays held until the hosts are upgraded and the command is run again.
If all hosts go back to 0.2.0 after an import, or the actor is moved to a datacenter that has only those, its calls fail with `no_host` while it has an imported alarm. A move does not look at that.

**What that left.** An alarm whose host stopped in its first try has no failure saved, so beside an old host it gets new keys, as in 0.2.0. To refuse every alarm that was overdue in the backup was weighed and not built: a migration stops the hosts first, so that is nearly every schedule. `TestAnAlarmThatWasDueKeepsItsKeysOrIsRefusedBesideAnOlderHost` is expected to fail.

**Ended** in 0.4.0, whose nodes [refuse such hosts](../one-predecessor.md). All of the above but the field and the refusal of the old command went with that, and so did its tests.
