# Actors' records stay in memory on every replica
<!-- topic: Speed -->

**Most of what made an operation [dearer at full size](third-runs-at-full-size.md#the-changes-one-after-another) was leaders that had moved.** Every replica now keeps the records that a new leader will read.
That saves about 4% of the nodes' CPU time while leaders move, and nothing while they do not.

## The problem

With 80 shards nodes took 8% more CPU time than with 16, and a later build 25% more than 0.3.0. No CPU profile of 0.3.0 had been kept, so we compared the others. These are shares of all nodes' samples, 40 s into the peak.

| % | 16 shards | 80 shards | And reads beside the leader | The run that took 25% more, in four nodes |
|---|---|---|---|---|
| Reading single records | 5.5 | 8.4 | 5.1 | 8.9 |
| Raft and applying | 5.7 | 8.4 | 8.4 | 6.3 |
| Leaders' timers and proposals | 2.0 | 3.3 | 2.8 | 2.1 |
| Hosts' heartbeats | 0.4 | 0.7 | 1.9 | 3.0 |
| Marking, by the collector | 1.3 | 1.8 | 1.7 | 1.9 |

The first row was far more than 260 wakes a second on a node could explain. Node by node it was 2 to 4% in datacenters whose leaders had mostly stayed, and 7 to 25% where many had moved.
A new leader reads the binding, placement and last Save's number of each actor that is called, and the record of each copy that it holds. A read that takes 6 µs in a tight loop took 40 to 80 in a node, since it opens a table in every layer, and all of those miss the processor's cache.
So we estimate a move at one to two seconds of CPU time. That run with 80 shards had about 200 in its first 48 s. The same burst falls on the survivors when a node is killed.

## The options

| Option | Verdict |
|---|---|
| Move leaders less often | It is [done too](placing-leaders.md). It does nothing for a node that dies. |
| Four layers in level 0, and not eight | [Measured before](state-engine.md#compactions): a quarter off a scan, for 16% more bytes written. |
| An open iterator for each shard and reader | Not built. It might halve a read, but pins files that a full disk or a scrub must delete. |
| A new leader scans its records in order | Not built. It grows with the sleeping actors. |
| The old leader sends its caches | Not built. A dead one cannot. |
| **Each replica keeps the records that it flushes** | Built, in `store/state/records.go`. |

It has 2/64 of a node's budget, taken from the block cache, which was at most a third full. A leader reads a record that is there, or in a write buffer, in its turn, and so also saves two wakes of threads.

**Why it is never stale.** Only a flush writes to it, and does so while the buffer that it flushes still hides the key. A snapshot, the drop of a replica, and a range that is erased from one of its tables all empty it.
Reads do not fill it, since a flush could overtake one. So a process that has just started has nothing there.

**The benchmark flatters it in one way.** Placements, numbers and copies' records are written whenever an actor wakes or saves. A binding is written only when it changes, and the benchmark creates its awake actors last.
Old actors' bindings are still read from Pebble, and bindings were about two fifths of those reads.

## What it gains

Two clusters ran side by side on four cores of a busy machine, each with two datacenters, 24 shards, 75,000 actors awake and 6,500 operations a second. The second also had [the cheaper flush](twice-the-load.md#the-second-pass). Each row is one run.

| | Nodes' µs an operation: without | With | p99 overhead, ms: without | With |
|---|---|---|---|---|
| A node of each datacenter restarts twice in 30 s | 214 | 205 | 160 | 92 |
| The same with this change alone, at a load that failed over a tenth of the calls | 152 | 144 | | |
| No fault | 193 | 192 | 32 | 52 |

**It may have made a flood of wakes worse.** A build with it, and with other changes, [gave awake actors a p99 of 224 to 365 ms](load-and-leases.md#the-checks-of-uneven-machines) beside 40,000 wakes a second, against 54 to 119.
We guessed that a leader now decodes the records of each such question among its letters, even if it then drops the question. But a second look, of one run each, found no such gap, and no gain from undoing that.

Filling it costs about 1% of a node, which is what it saves in wakes. The first form asked which table a key was in before the key had been fetched, and that one cache miss was a fifth of the flush's sort.
