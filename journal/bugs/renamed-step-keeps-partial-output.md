# Readers kept the partial output of a step that a deploy had renamed

Found by an outside test that followed up other tests' leads.

**How it showed.** A host died while a step emitted, and the next deploy had renamed the step. A reader was left with 25 events for 20.

**The cause.** A try's output was voided only when a step of the same name began.

**The fix.** A run voids all that earlier runs left unfinished, before its first try or its end. To do so only at the end would void the wrong events for a reader that discards the last so many.

**The tests.** A transcript in `tasks.txt`, for both hosts.

**The cost.** None.
