# After an import, two tasks gave out the same step key

Found by an outside test that followed up other tests' leads.

**How it showed.** Each run of a schedule started a task. After an export, a destroy and an import, twelve tasks had eleven keys, so an outside system would have dropped one transfer.

**The cause.** A task's key is made from that of the alarm which started it, and [alarms shared keys](imported-alarm-swallows-a-later-call.md). By reading, a copy under another key also kept the keys of its source's unfinished tasks, while that source went on with them.

**The fix.** That of the alarms. And an import under another key hashes that key into each task's. Under the same key a task keeps its own, since it is the same work.

**The tests.** Those of the alarms, and `TestOnlyACopyUnderAnotherKeyGivesItsTasksOtherKeys`.

**The cost.** To an outside system, the step under way in an actor that is renamed by an import is new work. Its calls to other actors always were.
