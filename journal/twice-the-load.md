# Twice the load on a machine: the budget, and why it was missed
<!-- topic: Speed -->

**The target was missed.** This work made an operation 3 to 5% cheaper on four cores. On 32, it still costs 3 to 7% more than in 0.3.0, and the highest load within 25 ms has not moved. Nothing that is left is worth more than 8%.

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

## What lost

| Option | Result | Verdict |
|---|---|---|
| Profile-guided optimization, from all processes' profiles | 137.3 µs against 138.0, and a build of five minutes of CPU | No, for the third time. |
| The heap in huge pages, asked for at each fault | **131.2 µs against 142.6,** with 87 to 94% of the memory in them | The largest gain that there is. But [two](bugs/huge-pages-stall-nodes.md) [ways](bugs/prefaulting-stalls-and-kills.md) of asking have stalled nodes, and this one also clears pages on a caller's thread. Go uses them unasked where the kernel's setting is `always`. |
| Not hurrying the store for each of Raft's packets | 143.1 against 143.2, and 135.2 against 135.2 | Nothing to gain. |
| Looking at the wall clock only every 200 µs | Not built: 31 ns of each of about 16 readings, or 0.4% | Leases would rest on how quickly a machine can suspend. |
| A path through the gateway that does not decode | Not built. A prototype gained 4%, and all of a gateway with its decoding is under 12 µs | It states every rule of admission twice. |
| Records of our own in place of `crypto/tls` | Not built: at most 3 µs | A cipher layer to keep right. |

## What stands in the way

- **Cache and TLB misses, spread over everything.** A call through a gateway takes about 9 µs here. Huge pages alone give 8%, and better code gives nothing, which is what memory-bound work looks like.
- **Six replicas of each write.** The store's three rows and the standby are 28 µs, or 100 for each write.
- **Small batches.** Side by side, where each cluster has half of the rate, an operation costs 137 µs and not 118. Larger batches need longer waits, and the p99 has no room for those.
- **Over HTTP, the TypeScript host's one thread.** Its profile is as flat: socket writes are 8%, the clock 5%, and none of Berth's functions over 3%. Eight times the best rival needs a third off. The rivals were not run again.

## Wrong guesses

- That four saturated cores would show what 32 do. The hosts' regression needed a backlog of handlers, which a host with a quarter of a core never has.
- That the cluster sets the tail near the ceiling. There the generator's own lateness was nearly all of it.
