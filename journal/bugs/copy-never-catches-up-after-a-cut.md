# A busy shard's copy did not catch up after a short cut

**How it showed.** One shard took 20,000 writes a second to 150,000 actors, and was cut off for 10 s. Its lag then rose by a second each second. When the home was destroyed a minute later, about 250,000 answered writes were gone.
The status said that this would pass by itself. On faster cores the same build caught up after 53 to 60 s, and refused 130,000 to 223,000 writes meanwhile.

**Cause.** The cut's actors filled the sender's one queue. Saves that found no place were forgotten, so their actors had to go whole too, at a fixed price. A cut excused the lag, so nothing slowed the writers.

**Fix.** [Two streams](../two-streams.md), with separate memory.

**Tests.** `TestABusyShardCatchesUpAfterACut`, in `internal/shard`: before, the standby lacked 38,847 old Saves 12 s after a cut of 4 s. `TestABusyHomeCatchesUpAfterACut`, in the simulator: one of its four seeds failed before.
