# Fewer packets while packets queue
<!-- topic: Speed -->

## The problem

[At full size](first-runs-at-full-size.md) nodes refused calls with two fifths of their cores idle, at what the report gave as 9.3 segments for an operation. The loop batches only once cores are short, so it did not batch there.

**That count was wrong.** It was the machine's, and those machines' traffic goes through a tunnel that uses TCP too. We suspected so when no layout on one machine gave over 5.4, and what was left over on each machine matched its bytes over 1,448.
A node's sockets then showed 34,700 segments a second, where its machine counted 117,600. Of those, 30,000 went to the hosts' and generators' machines, and 17% of these were bare acknowledgements. The report now counts at the interface.

So Berth sends about 3 segments for an operation. Most are on hosts' connections, each of which carries 100 calls a second or fewer, and has nothing to batch.

## What was built

- **A connection is written at most once in a slot** (`net/transport/coalesce.go`). A slot is at most 4 ms, and at most half of the time for which its pings queue: the least of its last four round trips, less its best. A clear way has none, however long.
  A caller who waits for each answer sends less often than that, so it never waits. No trial is needed to find such callers, as the loop's interval has. Urgent frames and full queues do not wait.
  The first rule took half of the whole round trip. It delayed every busy link abroad, where nothing was short.
- **A connection that has been quiet asks the kernel to delay its next acknowledgement.** After one delayed acknowledgement has found no packet to ride with, Linux sends the next at once. A thin connection then paid twice for each pause.

## The numbers

These are from [the meter](cost-meter.md), on 32 cores that did nothing else, with two datacenters of three nodes and disks in memory. Each cell has two runs. Slots were forced, except in the rows of the first rule. The rule that was kept did not run there.

| 65,000 operations a second, 200 hosts | Segments | µs, from 331 and 336 | Read at p50, ms | Write |
|---|---|---|---|---|
| As it was | 2.27; 2.59 | | 4.0; 3.1 | 13.2; 8.5 |
| Slots of 1 ms | 2.02; 2.24 | -1; -2 | 4.9; 3.9 | 13.2; 9.4 |
| 2 ms | 1.80; 1.96 | -4; -13 | 6.4; 5.5 | 16.0; 12.1 |
| 4 ms | 1.51; 1.51 | -23; -33 | 9.7; 9.1 | 20.5; 17.9 |
| The first rule, which here gives slots only abroad | 2.18; 2.60 | -5; 0 | 4.1; 2.8 | 13.3; 7.2 |
| The loop's interval, held at 1 ms | 1.89; 2.16 | +7; +1 | 5.9; 4.3 | 18.9; 14.1 |
| A door of 4 ms, and no interval | 2.16; 2.29 | -14; -33 | 5.8; 5.1 | 13.5; 11.5 |

With 4 ms added inside each datacenter, all packets cross the proxy, which then is the limit, much as the tunnel is.

| 52,000 a second, 120 hosts | Segments | µs, from 234 and 228 | Read: p50, p99, ms | Write |
|---|---|---|---|---|
| As it was | 2.06; 2.08 | | 26, 63; 26, 69 | 48, 83; 49, 90 |
| Slots of 1 ms | 1.73; 1.73 | +14; +18 | 24, 59; 23, 58 | 44, 75; 44, 76 |
| 2 ms | 1.56; 1.59 | +12; +18 | 22, 57; 22, 55 | 43, 72; 43, 69 |
| The first rule | 1.53; 1.52 | +12; +22 | 22, 55; 22, 57 | 43, 69; 43, 73 |
| A door of 4 ms, and no interval | 1.89; 1.91 | -12; -11 | 24, 62; 24, 66 | 48, 79; 49, 83 |

**So slots shorten calls where packets are the limit, and save no CPU.** Hosts took more there, since a proxy that is less behind gives them smaller batches. On four busy cores, where the proxy was not the limit, slots of 1 ms took a read from 18 ms to 21.

Delaying acknowledgements changed nothing in those runs. Where a node and a host exchanged about 30 calls a second, it took the node's bare ones from 0.45 for an operation to 0.28, in one run.

A light load is no slower. The builds from before and after ran side by side on four busy cores, once each, at 300 calls a second, and differ in other ways too.
A read took 0.94 and 0.95 ms at p50, and a write 1.96 and 2.08. With 3 ms added to each round trip, they took 7.36 and 7.38, and 14.91 and 14.99.

### On separate machines

Two datacenters of the full-size layout ran once with each build, on 14 machines whose hosts' and generators' cores were a fifth to a third stolen. Segments include the tunnel's, except in one row.

| At the peak; 1.4 times it; 1.8 times | Segments | Failed, % | A read at p50, ms | At p99 | A bare round trip |
|---|---|---|---|---|---|
| Before | 8.5; 7.1; 6.4 | 0.9; 2.4; 8.8 | 29; 33; 54 | 2,492; 5,149; 6,877 | 5.4; 5.4; 7.8 |
| The first rule with slots of up to 1 ms | 7.3; 6.9; 6.0 | 0; 8.1; 2.7 | 28; 38; 80 | 1,522; 5,927; 7,311 | 5.2; 6.6; 8.8 |
| Of up to 4 ms | 7.8; 7.6; 5.7 | **0; 0; 0.16** | 38; 51; 81 | **301; 832; 2,105** | 7.0; 8.3; 9.8 |
| **The rule that was kept,** with better placement of leaders | 2.4; 1.8; 1.5, at the interface | **0; 0; 0** | 30; 50; 46 | 185; 333; 702 | 6.2; 8.3; 6.8 |
| That placement with no slots | 7.4; 6.5; 5.9 | 0.2; 1.6; 11.8 | 64; 89; 287 | 814; 4,256; 9,322 | 12.6; 10.4; 10.9 |

The last row had far more stolen, so it is no fair control. The builds with slots also had an early form of [no standing queue](no-standing-queue.md). These machines change by the minute: another build with no slots failed 13% of the peak in between.
So 4 ms rests on two runs. A busy node's 16 busiest connections were already written only 800 times a second, so 1 ms is too short. In the first two runs the slowest calls came from one generator, or went through one node, that had lost cores.
One such generator had 2 MB waiting in its socket, with a window of 20 packets, a round trip of 115 ms, and losses. With longer slots it needs a quarter of the window.

## What lost

**The door.** A node reads its clients only every 4 ms, and no later hop waits, so what came in together should stay together. The prototype is `experiments/variants/door.patch`.
With many thin hosts it saved 4 to 10% of the CPU, and added 2 ms to a read. With six busy hosts and 118,000 operations a second it was no better than the interval:

| | µs, from 96 and 91 | Read: p50, p99, ms | Write |
|---|---|---|---|
| The interval of 1 ms | | 4.4, 15; 4.4, 14 | 12.5, 26; 12.1, 23 |
| No interval | +17; +18 | 2.8, 8; 3.1, 10 | 6.2, 15; 6.9, 17 |
| A door of 4 ms in its place | +1; +2 | 5.5, 14; 5.6, 14 | 11.7, 24; 11.6, 22 |
| 8 ms | -4; +3 | 8.6, 18; 8.8, 18 | 15.0, 28; 15.0, 27 |

It saves few packets, since clients still send theirs, and hosts' answers come back spread over the network's jitter. It would also need the trial for callers who wait, a phase that nodes share, and a way in for HTTP.
This prototype had no door for calls from abroad, and kept the store's gathering on, which slows writes. An earlier one had halved a write's time, and we did not reproduce that.

**A path that passes calls on without decoding them** was not built. The whole gateway is 8 to 12% of a node, and an earlier prototype gained 4%. It would state every rule of admission a second time.

## What stands in the way

- **A call costs two packets on its host's connection, and a write four.** Only busier connections would batch them.
- **HTTP gains only behind the node.** Each of its requests and answers is a packet.
- **A node's CPU is spread thin.** At full size, in the profiles of 20 nodes, leaders' turns took 26%, the sockets' system calls 11%, gateways about 12%, TLS about 7%, and copying memory 8%, which overlaps the others.
  The largest single piece on a call's way is finding its route, at 1.2%.

## One machine, against 0.3.0

**This attempt shows nothing about either build.** `docs/measure.sh load 0.35` ran alternately with disks in memory, on 32 cores whose hypervisor kept a quarter to a half of their time. Four runs were stopped after 70 s, before their answers were checked.

| Run | Build | Cores' wait for the hypervisor, s | Failed by the end of the load | The report |
|---|---|---|---|---|
| 1 | 0.3.0 | 593 | 3,446 | |
| 1 | `d002fba7` | 895 | 220,273 | |
| 2 | 0.3.0 | 1,227 | 292,818 | |
| 2 | `d002fba7` | 952 | 0 | |
| 3 | 0.3.0 | 372 | 0 | A p99 overhead of 1,435 ms, 153 µs an operation, no violation |
| 3 | `d002fba7` | 587 | 0 | 2,060 ms, 124 µs, no violation |

At 0.7 only 0.3.0 ran, once, and was stopped too. [Later runs](twice-the-load.md#what-was-kept) found that slots only slow calls on one machine, so a connection within a machine now has none. That goes for `--local-trip` too.
