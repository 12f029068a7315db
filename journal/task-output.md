# A task's output is state that the home pushes

<!-- topic: What an actor can do, and how it is seen -->

**The problem.** A streamed reply belongs to one caller and one host. A second tab cannot join it, and nothing of it survives a break.

**What was built.** Each Save holds what a task has emitted since the last as one numbered batch. Hosts write batches and never read them. The reader's own node asks the home's leader from some batch on,
and for 3 s the leader pushes each further one straight from the Save that has just committed, with no read. The node asks again every second, and that one rule is the renewal,
the flow control, the repair of a lost frame, the way to a new leader, and the keep-alive.

| Option | Why it lost |
|---|---|
| Long polls, as first designed, with a gateway in the home turning them into a stream's parts | A stream breaks at any lost frame or change of leader, so both ends would still need to resume. Readers would also hold places in gateways that calls need. |
| Long polls across the wide area | A token would wait for up to a further round trip. |
| The channels that push sockets' posts | They are ordered and acknowledged, which a reader that can ask again by number does not need. |

The price is that each renewal sends one round trip's worth of batches twice, and that the leader sends a frame for each reader, even if several are on one node. Beyond 1,024 readers of one actor, the rest get only the answers to their own questions.

**Two histories can share numbers.** After a loss, batch 101 may be written again with other words. So an event's ID names the generation that saved its batch, and the leader answers a reader whose last batch it lacks with a reset.
That is not enough: the answer to a question from batch 100 can arrive after pushes up to 120 from the lost history. Each frame therefore names the generation that it follows, and the reader drops one that does not continue its own.

**A retry counts events.** The first design named the first event to discard, which is wrong once two steps emit side by side. The record keeps a count for each unfinished step.

**Batches leave by the rules of an inspection:** after the commit, once the host is a witness of it, and for a replicated kind once a second datacenter has it.

**At the limits,** with a TypeScript host and client, and nine nodes on three busy cores, one run each. A reader in the home got 250 events of 200 KiB in 2.1 s, and 200,000 small ones in 2.1 s. One in the next datacenter caught up with those in 1.0 s.
Catching up is slowest when every event is its own batch, since a question reads at most 1,024: 5,000 took 1.7 s from Tokyo.

## A thousand agents

At 50,000 tokens a second, [the first runs](tasks.md#a-thousand-agents) had a p99 of 25 to 86 ms over the floor, against a target of 25.

**The roofline.** A token must cross about six sockets and wait for one sync, which is 2 ms. The one cost that cannot be shared is its reader's own write and read, about 50 µs, or 2.5 cores in all.
We measured 470 µs a token, over the hosts, nodes, readers and the proxy that delays the wide area: 23.7 of 32 cores, at which each hop waits for a core.

**Where it went.** A profile on three busy cores had no hot function. Of some 600 µs, the code that knows of output took about 100: 36 in the host, 14 in the leader, 30 in the reader's node and 21 in the client.
The rest was paid for each commit and each packet: the log, Raft, sockets, and waking threads. A leader commits as soon as it can, so at 830 Saves a second on each shard a token had a commit nearly to itself.

**The change.** A Save that has only a little output, and a reader's question, now wait for the next tick of 5 ms, unless the shard has not committed since the last. Ticks go by the wall clock, so a datacenter's shards share their syncs and packets.
Any other write takes them along at once. A call to that same actor can wait up to a tick for the Save before it.

p99 in ms over the floor, on a 32-core machine that did nothing else. A list has one figure for each run.

| | Token | Call | Cancel | Cores | Last to resume, s |
|---|---|---|---|---|---|
| Go, no tick | 35.7 | 34.9 | 22.1 | 23.7 | 1.3 |
| Go, 5 ms | 15.9, 20.2, 16.7 | 14.6, 18.6, 15.6 | 12.8, 12.8, 14.9 | 22 | 1.3, 1.5, 1.6 |
| Go, 10 ms | 16.9 | 15.1 | 14.7 | 19.4 | 1.3 |
| TypeScript, no tick, with 1.9 cores of steal | 34.0 | 44.3 | 40.8 | 22 | 1.6 |
| TypeScript, 5 ms | 17.7, 18.9, 17.3 | 16.9, 17.2, 16.3 | **30.1, 43.6,** 22.8 | 22 | 2.2, 2.2, 1.6 |

The tick halves the tail, but saves far less CPU than we had expected, so a token still costs nine times its roofline. A tick of 10 ms may be better, and had only one run.
Hosts still send each token in a packet of its own. We would next have them wait for the same tick.

**Wrong guesses.** We suspected the standby copy, whose own code took 4 µs a token, and the disk, which answered in 0.2 ms.
The TypeScript agents had reached only 40 to 45 tokens a second, and we suspected `emit`. They reach 50 since the benchmark keeps a schedule: Node.js counts an interval from when it last fired, so each lateness was lost.
That host now also encodes records and batches with generated code, which was not timed by itself. It takes about 90 µs a token, a sixth of that to write to its sockets.
