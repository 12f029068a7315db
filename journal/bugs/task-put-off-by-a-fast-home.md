# A home with a fast clock put a running task off for as long

**How it showed.** Six of the first 1,600 seeds with tasks failed with `lost task`. All six had wall clocks that go wrong.

**Cause.** A running task is saved as due in a second, by the home's clock, so that a host whose clock is ahead cannot delay it. A leader that was a year ahead had it saved as due in a year.
If the clock was then set right and the host died, nothing rang for it.

**The fix.** A host believes its home's clock only up to 5 s ahead of its own. Taking simply the earlier of the two would not do: with a host that is a second behind, the task would always be overdue.
It also moves the time on only when that same reading has reached it, or a fast home would have it save at every Ring.

**The test** is a story in `test/transcripts/tasks.txt`, which both SDKs replay, and the mutant `task_trusts_a_fast_home`.

A running task has since been saved as [due long ago](../tasks-at-work.md), which reads no clock. The story remains, and the mutant has gone with the code.
