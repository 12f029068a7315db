# A clean deploy failed a task that had returned

Found by an outside test of tasks.

**How it showed.** A task returned in its last try, while a slow handler that had read its status was running. Its host was then stopped in good order, and the task failed with "the task's host was lost".

**The cause.** A task's end waits for such a handler. A stop dropped that end, and gave tries back only to tasks that had a run.

**The fix.** It gives that try back too. The next generation replays the steps and ends the task. To save the end during the stop would have needed a second way of stopping.

**The tests.** A transcript in `tasks.txt`, for both hosts.

**The cost.** None.
