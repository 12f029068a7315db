# Many lists of datacenters made a small actor's failover slow

**Found by** [a second reading of changed tests](../second-reading-of-swaps-and-names.md). With four lists and a shard's least queue, an actor of 512 KiB could answer only 14.8 s after its home was cut off.

**Cause.** A shard has one sender for each list of datacenters, and those shared half of its queue with no floor. A sender's window is half of its share, and fell to 4 KiB.
An actor that has failed over answers only once its new standby has its state, at one window in each round trip. So one namespace's list slowed another's failover.

**Fix.** No sender has less than the least that a shard may have, 64 KiB.

**Cost.** Up to about 200 KiB more for each list in each shard that a node leads, and only while that sender is behind. Five datacenters have at most 31 lists.

**Test.** `TestASmallActorFailsOverInTimeBesideOtherLists`. It replaces an expected failure that set the shard's queue to 8 KiB, which no node does, to stand for that share. It has the same actor, and real lists.
[The wider window of a detour](lost-standby-fails-replicated-calls.md) is enough for ten seconds by itself, so the old test passes too, and is back. The new one allows 5 s, which needs the floor.
