# A sleep changed the order of an actor's tasks

Found by an outside test of tasks.

**How it showed.** One handler started 40 tasks. After a sleep they were listed in another order, so a program that serves the oldest picked another.

**The cause.** A host sorts them by their starts, in milliseconds, and ties went by their random IDs. A clock that stepped back would have done the same.

**The fix.** A task's start is saved as at least 1 ms after that of the last unfinished one. A new counter would not have been kept, or sorted by, on older hosts.

**The tests.** `TestTasksKeepTheOrderOfTheirStarts` and `replay.test.ts`.

**The cost.** The start that an operator sees may be some milliseconds late.
