# A burst of broadcasts ended an actor of a replicated kind

24 calls at once, each of which broadcast 512 KiB, had their actor evicted after 31 ms in which no copy was confirmed. The calls that had run were left in doubt. No release had the bug.

**Cause.** The home keeps posts in memory until their Save is copied, and ends an actor whose Save finds more than 8 MiB waiting. That relied on each host to send one Save at a time, of about 1 MiB.
Since `6449cce0` a host sent up to 128, counted by number alone. One actor could then fill the room by itself, and end the other replicated actors of its namespace too.

| Option | |
|---|---|
| Have the home drop the Save, for the host to repeat | Rejected. It would keep its place in the host's window, and hold up other actors' large Saves. |
| Bound the bytes that an actor has ahead of their copies | Chosen, in both hosts. The bound is one backlog, 1 MiB, which is what a single Save held before. Small writes still run 128 ahead. |

**Tests.** `TestABurstOfPostsDoesNotEndAnActorOfAReplicatedKind`, in `internal/shard`, failed before the fix. "Saves run ahead of their copies", in `test/transcripts/calls.txt`, holds both hosts to the bound.
