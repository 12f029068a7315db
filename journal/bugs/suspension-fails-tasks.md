# A suspension cost each running task a try

**How it showed.** Found by an outside test of access control. With one try, a suspension of 8 s failed a task for good.

**Cause.** A host that is dismissed cannot save that it stopped the task in good order.

**Fix.** The home marks the placement of each actor at work on that host, and the next generation gives the tries back. The host's memory would not do, since the actor may wake on another, nor the leader's, since a suspension may last for days. It costs a write for each such actor, up to 4 MiB a shard. Older nodes and hosts ignore the two fields.

**Test.** `TestTheNextGenerationHearsThatItsTasksHostWasDismissed`, and "A host that was dismissed costs a task no try", in `test/transcripts/tasks.txt`.
