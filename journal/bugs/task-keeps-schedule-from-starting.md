# A task kept its actor's schedule from starting

**How it showed.** Found by an outside test of tasks. After a rolling deploy that added a schedule, no actor that had begun a task on the old host ran it.

**Cause.** The home took a task's due time for an alarm. And a generation that only ran steps never ran the hook for waking, which sets schedules.

**Fix.** The home looks for an alarm's entry. A host that is rung for the tasks of a kind with schedules sets the alarm `$schedule:`, unless the hook has run. Such a wake costs two more Saves, and now runs `onWake`.

**Test.** `TestATaskThatIsDueLaterIsNotTakenForAnAlarm`, and "A generation that only runs tasks still runs the hook that sets its schedules", in `test/transcripts/tasks.txt`.
