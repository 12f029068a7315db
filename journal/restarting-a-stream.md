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

## Storing the keys of each batch

That left a time which grew with the shard: 20 µs for each actor that was awake, and a read of every placement. Every move of a leader paid it, and at full size leaders move all the time.
Those scans took 1.3% of all nodes' CPU at the peak, or 5.6 µs a write, and 31% of a node that had just taken five shards and refused 26,000 calls. Until one ended, the last leader's unsent writes would have been lost with the home.

So the second option above was built after all (`standby/send_recent.go`). Each batch stores the keys that it changes, under its beat, and they are erased after 30 to 60 s. A scan reads those from the watermark on.
It turns to the placements if the keys do not reach back that far, if they outnumber the namespace's actors, if one awaits recovery, or if a backlog has overflowed.

| One run each, on four cores of a busy machine | Before | After |
|---|---|---|
| From a node's start until the lag is under 1 s, with 330,000 actors and 3,000 writes a second | 11.9 s | 5.6 s, which includes its rejoin |
| Logged bytes for a small write that has a batch to itself, in the simulator | 311 | 353 |
| The same among many | 188 | 213 |

That is 1 to 2% of the 2,600 bytes that one of the benchmark's Saves and its copy log, by arithmetic.

| Option | Verdict |
|---|---|
| Store the keys only once a handover is planned | Not built. It would cost nothing otherwise, but a crash would still scan, and the store would have to warn its leader a second ahead. |
| Store an actor's key once in each period | Not built. Most awake actors write in any period, and a scan would read the number of each. |
| Raise the beat for a batch with no Save, to make its record's key unique | Dropped before it ran. A shard on old disks could count past the witness of its loss. Such a record has a random suffix. |

**A trap.** Two mutants of the scan of placements then survived, since their tests no longer reached it. Those tests now run with the keys and without.
