# An imported alarm charged again on a host of 0.2.0

Found by an outside test of upgrades. It is what [import-repeats-an-alarms-call](import-repeats-an-alarms-call.md) left, and what that fix bred.

**How it showed.** An alarm charged a wallet and then failed. If it had done so before an import, a host of 0.2.0 charged again afterwards. If it first rang on such a host after the import, a new host charged again.

**The cause.** An import puts the source's ID in the alarm's token. A new host makes keys of that ID, and an old one of the new actor's ID and the whole token. No token makes an old host give the source's keys.

**The fix.** A host now says that it knows such tokens, and the home looks at its hosts as it takes each page (`home/importedalarms.go`). Beside an old one, it refuses an actor whose alarm has failed, and gives other alarms a token that all releases read alike.
To refuse every actor with an alarm would have stopped the restore of any program on 0.2.0 that has a schedule. To choose in the command, by whether an alarm was due, would have cost new hosts their keys, or refused any backup that is a day old.

**Still open.** The home sees only the hosts that it has then. An alarm whose host stopped in its first try has no failure saved, so beside an old host it gets new keys, as in 0.2.0.
`TestAnOlderHostThatStartsAfterAnImportGetsNoAlarmBetweenTries` is expected to fail. Placement would have to know which actors have such alarms, in every datacenter, as it does for tasks.

**The test.** `TestAnImportGivesAnOlderHostNoAlarmWhoseCallsItWouldRepeat`.

**The cost.** The field `keeps_alarm_keys`, and that refusal. The actor stays held until the hosts are upgraded and the command is run again.
