# Going on after a restart
<!-- topic: The standby copy -->

## The problem

A datacenter whose nodes have all restarted cannot know that its disks are the latest, so each of its shards rejoins, in a new life. A new life at either end began a new stream, and a new stream has no watermark.
So the home asked its standby about every actor that it had, and its copy counted as behind until then: 75 s with 330,000 actors, and by arithmetic half an hour with 100 million.
An election was cheaper, but still asked about every actor that was awake, since a Save writes no placement.

## What was built

**The home asks the standby for its watermark.** A holder writes a watermark after all that it covers, so it is true of whichever disks the holder now has, however old. The new stream seeds as before until the answer comes, and then scans only from that moment.
Its own first watermark waits for that scan. So recoveries, failovers and the names of holders see what they always saw, a new stream that has been seeded, and none of their arguments changes.

| The home takes the answer only if | Or else |
|---|---|
| It was meant for the life in which it arrived. | A frame that was on its way gives a standby that has gone back a watermark for copies that it has lost. |
| It is of the stream, and not past the beat, of the home's own saved watermark. | The two disks may not share a past. |
| Every datacenter has answered the home's rejoin, and no loss has been reported since. | The standby may have what the home has forgotten. |

A watermark dates only the copies of its own stream, so sleepers would seem as old as their last write. It therefore names the first stream that it has gone on from.

**A state's number is stored with the beat of its last Save,** from cluster version 4. That is 8 bytes a write, and no more keys. A scan then passes over an awake actor that has not written since the watermark, for two reads and no frame.

| Option | Verdict |
|---|---|
| Keep the stream's number across the home's rejoin | Built first, and dropped. It did nothing for the standby's restart, and the sender had to stand still until every datacenter had answered. |
| Let each batch save the keys that it wrote | Not built. A scan would cost only what has changed, but every write would pay for its key again, on three replicas. |

## Figures

One shard on one node, 330,000 actors of which all had a host, and 3,000 writes a second. Everything shared four cores of a busy machine.

| From the node's restart until the lag is under 1 s | |
|---|---|
| Release 0.3.0, measured earlier on other cores | 75 s |
| With both changes | 18 s, 24 s |
| With the scan counted as overdue, as after an election | 19 s |
| On four quiet cores: without these changes, in one run | 24 s |
| There, with them and with pages four times as long, in three runs | **8 s** each |

In all of these runs, before and after, the node refused thousands of the calls that had waited for it. The standby was sent 166 whole states and no seeding in the run that counted them. Later writes were copied meanwhile.

## What is left

**The time still grows with the actors that were awake,** at about 20 µs each, on the budget of a node that is also waking them. A placement has no ID, so each needs its binding and then its number. A shard of the benchmark has 25,000.
Sleepers cost only a sequential read of their placements.
