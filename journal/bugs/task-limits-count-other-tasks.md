# A task's limits counted what was sent to others

**How it showed.** Found by an outside test of tasks. Seven events to each of 40 tasks were refused, and so was replacing 40 tasks.

**Cause.** A handler had one count of events and bytes for all tasks, and counted those that it had cancelled.

**Fix.** It counts for each task, and leaves those out. With their end hooks owed, an actor may have 128 open tasks.

**Test.** "Each task has its own limit on events" and "A handler may start a task in the place of one that it cancels", in `test/transcripts/tasks.txt`.
