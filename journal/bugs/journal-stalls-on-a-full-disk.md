# On a full disk, a journal held up its actor's deletes and reads

**How it showed.** We killed a host just after it had answered a write of 64 MiB, and then made the disk too small. Reads worked. But one delete timed out, and so did the reads after it, for 26 s in both SDKs.
That was with two shards. At the least rate, 32 KiB a second, it would have been 35 minutes.

**The cause.** Any Save waits until the journal is in place, and any read for that Save. Each part was charged to the namespace's rate.

**The fix.** While space is short, a Save costs nothing if it deletes a part and writes no more than that held. The home reads the part to be sure, so a host that pretends can at most double its rate. The delete now takes 0.7 s.

- *Letting the delete overtake the journal* lost, because a part would bring its key back.
- *Charging a part twice when it is staged* would double the wait before the call is answered.

**The same before the commit.** No handler runs while parts are staged, and those obeyed any pause. A host now waits only if the parts that are left would take at most 10 s.
Otherwise it sends them until the home's tolerance ends the generation. A host has no other way to undo a write that it has already applied in memory.

**Tests.** `TestAFullDiskDoesNotSlowACommittedJournal`, and two stories of `test/transcripts/journal.txt`.
