# A task went on through its finished steps with no lease

**How it showed.** About one simulated run in 800 with tasks failed with `no lease`. A host was paused just after it had resumed a task, and thawed six seconds later.

**Cause.** A step that an earlier run had finished returned its saved outcome at once, whereas the protocol returns an outcome only under a lease. No step could start, so only code between steps ran on the superseded copy.

**The fix.** Without a lease, such an outcome waits as a new one does.

**The test** is a story in `test/transcripts/tasks.txt`, which both SDKs replay.
