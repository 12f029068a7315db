# Evacuating a standby stalled the replicated calls of large actors

**How it showed.** Before any release, in the first seeds that mixed evacuation with lazy actors of a replicated kind. A home takes another standby as soon as its own is closed, and a replicated call then waited until that had the actor's whole state.
That was 1.4 s for 64 MiB in the shard's tests. At that rate, calls to an actor of half a gigabyte would fail, though the actor was not even moving.

**Fix.** The former standby keeps its copy until the new one has more. So it serves as the detour, just as [a former home does](../moves-that-copy-first.md#the-second-copy), and catches up by the lists of changed keys. The wait is now 0.5 s, for two ticks of the sender and a few round trips.
The home takes the nearest closed datacenter for its former standby. Remembering which it was lost, since an election would forget that. A wrong guess costs one needless copy.
The detour now also lasts until the standby takes deltas, and not only until it has some state, which a busy actor may have left far behind.

**Test.** `TestALargeActorsCallsDoNotWaitForTheStandbyThatReplacesAnEvacuatedOne`.
In one run on real processes, on three cores of a busy machine, evacuating the standby of an actor of 600 MB took 17 s. None of its 233 replicated writes failed, and the slowest took 0.52 s.
Before that, one failed just after the 600 MB had been written in a burst. So the like failures [during a move](../moves-that-copy-first.md#figures) need no move to explain them.
