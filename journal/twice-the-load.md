# Twice the load on a machine: the budget, and why it was missed
<!-- topic: Speed -->

**The target was missed.** This work made an operation 3 to 5% cheaper on four cores. On 32, [it costs what it did in 0.3.0](#the-last-ramp), within 3%, and the highest load within 25 ms has risen by one step of the ramp, a quarter at most. Nothing that is left is worth more than 8%.

## How it was measured

`perf record -e cpu-clock -g` sampled every process and the kernel. These virtual machines have no counters of cycles or instructions. All folders were in memory, since [the disk stalls](the-stalls.md).

Small changes were judged by two clusters side by side on four cores of a busy machine, each of two datacenters under `experiments/meter/pair.json`, with `GOMAXPROCS=4` and 2 GiB for each process.
Together they fill the cores, so both batch alike. Three pairs of builds came within 0.6% of each other, so the method sees about 1%. Runs in turn on those cores differed by a third.

## The budget

This is one such cluster at 31,400 operations a second, which fills its four cores, before the changes below. Figures are µs an operation, and each sample counts in the first row that fits it.
The bounds are estimates: the bytes that must be copied or encrypted, and one cache miss for each table that must be read.

| | Nodes | Hosts | Generator | Proxy | Bound for all | What sets the bound |
|---|---|---|---|---|---|---|
| Sockets' system calls | 7.5 | 1.7 | 2.4 | 1.3 | 9 | A packet for each link and pass |
| AES | 2.2 | 0.5 | 0.4 | | 3 | It is there |
| The rest of TLS | 2.4 | 0.7 | 0.5 | | 0.5 | Records opened in place |
| Decoding and encoding | 6.6 | 2.4 | 0.8 | | 4 | One copy at each hop |
| The collector's own threads | 1.6 | 1.1 | 0.1 | | 1 | |
| Flushes and compactions | 11.6 | | | | 4 | [The ring](keeping-writes-out-of-pebble.md), which writes more bytes |
| Writing the log, and applying it | 4.4 | | | | 3 | Six copies of each write |
| Raft | 7.7 | | | | 3 | A commit carries under two writes |
| Leaders: wakes, the standby, and all else | 3.4, 4.3, 5.9 | | | | 7 | |
| Gateways | 8.9 | | | | 4 | |
| The test actor; the host's core | | 3.2; 8.1 | | | 7 | |
| The client; the benchmark | | | 6.0; 3.3 | | 5 | |
| The rest of the transport | 3.6 | 0.7 | 0.1 | | 2 | |
| The loop, sleeping and waking | 6.1 | 2.5 | 0.9 | 2.2 | 6 | |
| Anything else | 2.3 | 0.1 | 0.1 | | 1 | |
| **In all** | **78** | **21** | **15** | **4** | **60** | |

So the whole is about twice its bound, and so is nearly every row. By function it is flatter still: copying memory is 7.6%, and no other function has 3%.
The whole peak on 32 cores allows 98 µs for all processes with no core idle, and about 75 with the slack that a p99 of 25 ms needs.

## What was kept

| Change | Its own gain |
|---|---|
| [A worker yields between tasks](bugs/a-goroutine-for-each-handler.md) | One host at 59,000 operations a second: 18 µs, then 15, as in 0.3.0. One run each. |
| No [slots](coalescing.md) on a connection within one machine | In four runs side by side, reads 4 to 15% and writes 5 to 14% quicker at p50, for the same CPU. The p99 was better in two, equal in one, and worse in one. |
| Routes and lines in flat tables (`gateway/table.go`), and the last namespace remembered | Those functions went from 1.85% of a node's samples to 0.9. |
| Hosts' connections in a map that is replaced, and not a `sync.Map` | 0.3% of a node here. It was 0.8 to 0.9% at full size. |
| A leader builds each batch in a reused buffer, and proposes a copy | 0.6% of a node. Batches were 15% of all bytes allocated, nearly three times their own size. |
| A buffer must be mostly empty for a second before it is given up | 0.3% of a node. Growing them again was 7% of all bytes allocated. |
| TLS is given one record at a time, so no read has to find it empty | 0.3% of a node, and 0.8% of a host. |
| One reading of the clock for a task; sockets' tasks by index; no map for a Save's kind | 0.5% of a node, and 1% of a host. |
| The benchmark does not have its scrapes compressed | 0.5% of a node. |
| No sender of the generator has two origins while others have one | With 0.3.0's cluster at 0.9 of the peak, it was 31 to 116 ms late at p99, and not 204 or more. Those runs were on two machines. |

Most of those shares are from one pair of profiles, and are good to about 0.2. An operation allocates 14.8 KB where it did 17.6. The simulator's counts of allocations did not move, so its ceilings stay.

Side by side with the build from before, one run each, in µs for all processes. Slots were still on in both.

| Mix | Before | After |
|---|---|---|
| `agents.json` | 561 | 544 |
| `big-payloads.json` | 754 | 734 |
| The peak's, with every get-or-create a create | 252 | 239 |

Storms, surges and large states were not run. Over HTTP, on those four cores and in turn, 64 callers made 17,400, 17,300 and 15,400 writes a second to a TypeScript counter before, and 13,000, 18,700 and 20,700 after, which shows only the noise.
A lone caller made 1,500 and 1,190, and then 1,670 and 1,340.

## Against 0.3.0, on 32 cores

The peak's mix rose from 0.35 to 0.9 of its rate in steps of 6 to 8 s, with five datacenters, on a virtual AMD EPYC that did nothing else. The builds ran alternately, and each cell has the three runs in order.
**The folders were in memory, and there were only 250,000 to 300,000 actors awake,** so these do not compare with figures from a disk. No run had a failure or a violation.

The first series had each build's own generator. `72ec85ac` has only the changes to buffers, batches, TLS, the clock, scrapes and hosts' connections.

| | 0.3.0 | `72ec85ac` |
|---|---|---|
| p99 overhead at 0.35, ms | 17, 14, 14 | 15, 15, 14 |
| At 0.55 | 48, 23, 23 | 27, 26, 25 |
| At 0.75 | 759, 48, 45 | 111, 60, 53 |
| At 0.9 | 2,088; 430; 241 | 982, 548, 635 |
| The generator's lateness there, at p99 | 2,066; 396; 204 | 950, 520, 604 |
| The most answered a second, over five, in thousands | 244, 281, 291 | 260, 277, 272 |
| CPU seconds of nodes; of hosts | 523, 499, 498; 154, 142, 142 | 510, 505, 502; 157, 152, 151 |
| Steal, s | 16, 1, 0 | 4, 1, 1 |

The first run was the machine's first touch of its memory. The others showed two things: hosts had become 7% dearer, and the ceiling was one sender of the generator.
The second series has all the changes, and the new generator for both builds. `37f0d833` also has other work, such as reads beside the leader.

| | 0.3.0 | `37f0d833` |
|---|---|---|
| p99 overhead at 0.35, ms | 16, 21, 28 | 17, 18, 18 |
| At 0.55 | 34, 34, 39 | 27, 31, 34 |
| At 0.75 | 114, 63, 81 | 61, 50, 72 |
| At 0.9, which is 295,000 a second | 183, 354, 873 | 138, 182, 255 |
| The generator's lateness there, at p99 | 31, 68, 116 | 30, 46, 51 |
| µs an operation, in nodes and hosts, over the ramp | 104, 101, 100 | 107, 106, 107 |
| CPU seconds of nodes; of hosts | 446, 433, 428; 133, 128, 128 | 458, 455, 458; 136, 134, 136 |
| Steal, s | **37, 65, 77** | 8, 11, 27 |

Both builds now keep up with 0.9 of the peak for 6 s, with a twentieth of the machine idle. The whole peak was not tried. **Neither is within 25 ms at 0.55.**
0.3.0 lost far more to steal, which lengthens its tail and, by making batches larger, lowers its CPU time. So these runs show neither a better tail nor the size of the gap in CPU. In the pair with the least steal, this build took 3% more.

## The second pass

At full size an operation had [become 18% dearer](third-runs-at-full-size.md#the-changes-one-after-another). The largest part of that was [reads by leaders that had moved](records-on-every-replica.md), and the next was Raft's work for 80 shards' smaller batches.
The 18% is from one pair of runs, of which the later was overloaded for 50 s. With 16 shards on other machines, an earlier build had taken 210 µs against 0.3.0's 208.

| Change | Its own gain |
|---|---|
| [Records in memory on every replica](records-on-every-replica.md) | 4 to 5% of the nodes while leaders move. Nothing otherwise. |
| A buffer's keys in a flat table, and not in Go's map (`store/state/index.go`) | Applying took 1.9 s of `BenchmarkPeak`, and not 3.8. The map was about 0.5% of a node at full size. |
| A flush fetches 64 entries into the processor's cache at a time | Writing its batch took 2.5 s there, and not 4.8. In a second pair, 1.6 and 2.5. That copy was 1.3 to 2.4% of a node. |
| A flush goes to Pebble in batches of 8 MiB, so one is written while the next is sorted | With the row above, `BenchmarkFlush` made 281, 318 and 262 MB a second, against 245, 178 and 213. Flushes were [the limit of writes](load-and-leases.md#flushes-that-stopped-every-commit) with 200 shards. |

**That has not won it all back.** These pairs ran side by side on four cores of a busy machine, with two datacenters. Each is one run, in µs an operation for all processes.

| | 0.3.0 | Before this pass | After it |
|---|---|---|---|
| The peak's mix, with 12 shards | 185.8 | 190.5 | |
| The same, in another run | 147.7 | | 154.0 |
| With 12 shards for 0.3.0, and 60 for this build | 176.7 | 206.5 | |
| This build with 12 shards, and with 60 | | 149.9, and 161.7 | |
| `big-payloads.json` | 730 | | 739 |
| `big-states.json` | 748 | | 779 |

So with no leader moving, **this pass gained nothing that the meter can see,** and the build is 1 to 4% dearer than 0.3.0. No package has more than 1.1 points of that. Filling the records' cache takes about what the other changes save.
Over HTTP, side by side, a write to a TypeScript counter took 191 and 167 µs in the nodes, against 0.3.0's 180 and 161. In three runs in turn, a lone write took 1.65, 1.41 and 1.44 ms against 1.61, 1.45 and 1.36, and a lone read 0.72, 0.51 and 0.52 against 0.58, 0.57 and 0.50.

In the first attempt to time the ramp again, the 32 cores lost 1,000 to 1,400 s to other tenants in each run of 115, and neither build finished a run in that time. Nor were a surge, a write's own CPU time, or its bytes on one machine.
Before this pass, `23b5464d` had p99 overheads of 18.0 to 20.6 ms at 0.35 of the peak, and 0.3.0 had 15.9 to 33.5, in three alternate runs.

### Other workloads

Each ran once on 32 cores with each build, at a quarter of its rate, with the folders in memory, for 12 to 15 timed seconds. No call failed. Each cell has 0.3.0, and then `23b5464d`.

| | Actors; awake | Steal, s | µs an operation | p99 overhead, ms | A write, p50, ms |
|---|---|---|---|---|---|
| `agents.json` | 150,000; 50,000 | 4, 1 | 764, 736 | 39, 23 | 7.9, 5.2 |
| `creates.json` | 250,000; 100,000 | 26, 11 | 237, 245 | 24, 21 | 7.3, 6.7 |
| `storm.json` | 250,000; 100,000 | 1, 1 | 229, 228 | 10.5, 11.3 | 2.9, 3.2 |
| `big-payloads.json` | 50,000; 5,000 | 0, 1 | 557, 639 | 42, 48 | 2.0, 2.3 |
| `big-states.json` | 1,000; 250 | 0, 2 | 616, 703 | 176, 191 | 1.7, 2.0 |

The last two looked like regressions of 14%. But the delay proxy took 11% more in those runs too, and side by side the gaps were 1 and 4%.

## The last ramp

`TMPDIR=/dev/shm docs/measure.sh ramp` ran alternately on 32 cores, with a million actors, of which 250,000 were awake. Each build ran as its own `berth dev`, under the newer one's generator with `--cluster`. Each cell has the three runs in order. None had a violation.

| | 0.3.0 | `4fe52c61` |
|---|---|---|
| p99 overhead at 0.3 of the peak, ms | 19.4, 15.7, 15.7 | 15.1, 13.5, 14.3 |
| At 0.4 | 23.4, 19.9, 20.2 | 17.3, 17.0, 18.8 |
| At 0.5, which is 164,000 a second | 53.2, 25.7, 27.2 | 23.1, 22.4, 22.6 |
| At 0.6 | 102, 35.1, 36.2 | 31.3, 28.7, 34.8 |
| At 0.8 | 1,919; 139; 136 | 93, 95, 108 |
| At the whole peak, for 10 s | a failure; a failure; 3,387 | 2,142; 1,109; 1,141 |
| The generator's lateness there, at p99 | 2,634; 2,216; 1,589 | 1,718; 665; 889 |
| Calls refused at 0.8 | 4,024; 0; 0 | None |
| At the whole peak | 224,471; 33,821; 25,969 | None |
| The most answered a second, over five, in thousands | 259, 278, 285 | 293, 309, 302 |
| µs an operation, in nodes and hosts, over the ramp | 106, 104, 101 | 105, 104, 104 |
| Steal, s | 77, 27, 59 | 15, 49, 46 |

No other call failed. The newer build's tail was shorter at every step of every pair, also in the pair in which it lost more to steal. 0.3.0's first run was the machine's first touch of its memory, and had the most steal.
Without that run the gap is 4 to 18% up to 0.6, and 0.3.0 misses 25 ms at 0.5 by only 1 or 2 ms. So the load within 25 ms has grown by much less than the step suggests.
**Neither build keeps up with the whole peak.** Most of that step's tail is the lateness of the generator, which shares the full machine.

## What lost

| Option | Result | Verdict |
|---|---|---|
| Profile-guided optimization, from all processes' profiles | 137.3 µs against 138.0, and a build of five minutes of CPU | No, for the third time. |
| The heap in huge pages, asked for at each fault | **131.2 µs against 142.6,** with 87 to 94% of the memory in them | The largest gain that there is. But [two](bugs/huge-pages-stall-nodes.md) [ways](bugs/prefaulting-stalls-and-kills.md) of asking have stalled nodes, and this one also clears pages on a caller's thread. Go uses them unasked where the kernel's setting is `always`. |
| Not hurrying the store for each of Raft's packets | 143.1 against 143.2, and 135.2 against 135.2 | Nothing to gain. |
| Looking at the wall clock only every 200 µs | Not built: 31 ns of each of about 16 readings, or 0.4% | Leases would rest on how quickly a machine can suspend. |
| A path through the gateway that does not decode | Not built. A prototype gained 4%, and all of a gateway with its decoding is under 12 µs | It states every rule of admission twice. |
| Records of our own in place of `crypto/tls` | Not built: at most 3 µs | A cipher layer to keep right. |
| More garbage between collections, where the budget has room | Not built: marking is 1.9% of a node at full size, so three times the garbage would save 1.3 | It touches 2 GB more, and first touches are dear on those machines. |
| Reusing the memory of a flush's batch | Not built: under 1% | Pebble does not say when the last iterator has let go of it. |

## What stands in the way

- **Cache and TLB misses, spread over everything.** A call through a gateway takes about 9 µs here. Huge pages alone give 8%, and better code gives nothing, which is what memory-bound work looks like.
- **Six replicas of each write.** The store's three rows and the standby are 28 µs, or 100 for each write.
- **Small batches.** Side by side, where each cluster has half of the rate, an operation costs 137 µs and not 118. Larger batches need longer waits, and the p99 has no room for those.
- **More shards make batches smaller still.** Of the 24 points by which nodes with 60 shards were dearer than 0.3.0's with 12, 8.5 were the store's turns, 5 the leaders', and 2 the ticks. An idle shard takes at most 1.8 ms a second in each datacenter, and its profile is flat too.
- **Over HTTP, the TypeScript host's one thread.** Its profile is as flat: socket writes are 8%, the clock 5%, and none of Berth's functions over 3%. Eight times the best rival needs [a third off or more](rivals-side-by-side.md#on-the-way-to-040).

## Wrong guesses

- That four saturated cores would show what 32 do. The hosts' regression needed a backlog of handlers, which a host with a quarter of a core never has.
- That the cluster sets the tail near the ceiling. There the generator's own lateness was nearly all of it.
