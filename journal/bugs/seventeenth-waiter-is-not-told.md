# A task's seventeenth waiter heard of its end late, or never

**How it showed.** Found by an outside test of tasks. Four of twenty waiters heard 30 s late, and got `not_found`.

**Cause.** A task dropped waiters past sixteen, and did not tell them.

**Fix.** The bound is now the 32 KiB that sixteen could take, which is about 600 usual ones. Any further waiter gets `TaskOutcome.untold`, and asks each second. An older host ignores that field. A task with many waiters has a larger record in each Save. Keeping them as values lost, since an older host would delete those untold.

**Test.** "Hundreds of waiters are kept, and the next hears that it is not" and "A waiter that will not be told asks every second", in `test/transcripts/tasks.txt`.
