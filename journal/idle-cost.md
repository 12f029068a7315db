# The cost of an idle cluster
<!-- topic: Speed -->

The target was that `berth dev`, with nobody calling, uses at most 0.2 of a core and writes at most 1 MB/s. It used 0.87 and 11.
**The disk target is met. The CPU target is missed.** On a saturated machine it uses about two thirds of what it did, but on a quiet one we measured no gain.

## How it was measured

The cluster has 15 nodes, 10 hosts and the delay proxy. CPU time is from `/proc/PID/stat`, and writes are `write_bytes` from `/proc/PID/io`.
The machine was saturated by other work, which changed the result by a third from minute to minute. So both builds ran at the same time, on the same 16 cores.
For the same reason `/proc/diskstats` was of no use.

Later, on a quiet 32-core machine, `282ff26` and `c3f3e024` each ran once, alone, and both used 0.67 of a core. We have not found out why the gain below did not show there.
Writes fell from 11.5 to 0.51 MB/s by `write_bytes`, and from 1.18 to 0.57 by `/proc/diskstats`. The table is from the saturated machine.

| Load average | Cores before: nodes + proxy + hosts | Cores after | MB/s before | MB/s after |
|---|---|---|---|---|
| 222 | 0.48 + 0.09 + 0.02 = 0.59 | 0.34 + 0.08 + 0.02 = 0.43 | 13.8 | 0.95 |
| 110 | 0.59 + 0.11 + 0.02 = 0.73 | 0.39 + 0.09 + 0.02 = 0.49 | 14.1 | 0.88 |
| 80 | 0.53 + 0.10 + 0.02 = 0.65 | 0.35 + 0.09 + 0.02 = 0.46 | 13.9 | 1.27 |
| 63 | 0.61 + 0.12 + 0.02 = 0.75 | 0.38 + 0.09 + 0.02 = 0.49 | 12.9 | 0.57 |
| 178, after two idle minutes | 0.59 + 0.11 + 0.02 = 0.73 | 0.38 + 0.09 + 0.02 = 0.50 | 14.3 | 0.78 |

The samples last 15 s, and the last one 30 s. A log grows in steps of 256 KiB, on all nodes at about the same time, so a short sample of the writes is uneven.

## What a node did each second

The shares are of the nodes' profile before the change. Each is the work itself. Sleeping and waking threads for all of it took another 47%, of which 12 were the runtime's monitor thread.

| Cause | Times a second | Share | Now |
|---|---|---|---|
| Reading and writing packets: 70 statuses, 40 of Raft's heartbeats, 16 for freshness leases, and those of commits, pings and hosts | 170 each way | 23% | 158 |
| The store's turns: Raft's ticks, appends, and questions to peers | 10 ticks | 10% | Aligned |
| Syncs of the log | 10 | 3% | About 6 |
| Leaders: a commit that confirms each lead, and renewals | 4 and 2 | 3% | Aligned, as they were |
| The tick of the gateways and the mesh | 50 | 2.5% | Shares a wake-up with the next row |
| The stall detector | 50 | 0.2% | Aligned |
| The HTTP listener, looking at its backlog | 20 | 2% | Only after a stall |
| The memory monitor, mostly asking for huge pages | 2 | 2% | Aligned |
| Health, balance and reach | 25 | 1.2% | Aligned, with no thread of their own |
| Reading each shard's origin | 5 | 1% | Aligned |
| The connections' ping timers | about 35 | 0.7% | Aligned, but for those of hosts and clients |
| Looking for new links, dead links, and disk space to reclaim | 37 | 0.5% | Wake a thread only if there is one |
| File sizes, certificates, keys, namespaces, the pace of flushes | 7 | 1% | Aligned |

Raft's heartbeats and the freshness leases of all shards already shared one packet for each pair of nodes. The proxy relays about 1,350 packets a second, of which 900 are statuses.

## What changed

**One wake-up.** `internal/base/wakeup` runs periodic work at multiples of its period, from one timerfd. A runtime timer wakes the thread in `epoll_wait`, often twice because that counts whole milliseconds.
It also wakes a second thread to look for work, and the monitor thread. The timerfd wakes one thread, once. The nodes' thread switches fell from 12,000 to 15,000 a second, to between 6,600 and 8,400.

A process that uses over an eighth of a core goes back to a runtime timer, and to a goroutine for each job. Under an HTTP flood, a goroutine that the poller woke would wait behind all the others, and the stall detector would take that for a pause of the process.

The runtime's monitor thread sleeps until the next runtime timer. If one task of an idle process computes for a long time without a system call and without waking a goroutine, the timerfd goes unnoticed until then.
At first that could be 500 ms, which is enough for an election. So one runtime timer still fires every 100 ms (`base/wakeup/alarm_linux.go: keepMonitorAwake`).
Side by side at a load average of 100, the cluster used 0.60, 0.58 and 0.56 cores without it, and 0.61, 0.58 and 0.56 with it.

**No polling for events that can be signalled.** See the last column above. Free disk space is measured twice a second while over 4 GiB is to spare, and at every tick below that.
The loop set its timer again for every task that was queued while its worker was waking up, which was 15 system calls for one status. It now sets it once.

**Fewer syncs.** The three nodes of a datacenter commit at the same instants, and each synced its own entries and then its peers'. A log that has been idle for a whole round now waits until 3 ms after that instant (`node/idlesync.go`).
The first write after idleness has a 1.2% chance of falling in those 3 ms, in which it used to queue behind the round's syncs. This saves nothing on separate machines, whose clocks have different phases, and there it turns itself off.

**Nine tenths of the 11 MB/s never reached the disk.** The nodes handed the kernel 1.2 MB/s. The log is grown with zeros, which Linux caches in large folios, and it charges a whole folio to `write_bytes` for each block that is written in one.
The log now drops those zeros from the cache if its frames are small. Half of what it still writes is the zeros, until segments are reused.

No message, timeout, lease or stored record has changed.

## What is left, and why it stays

Each row is one build with longer periods, run beside the normal one for 10 s.

| Change | Cores, normal and changed | What it would weaken |
|---|---|---|
| Statuses every 2 s, not 200 ms | 0.56, 0.47 | A dead link is noticed within 700 ms. |
| Commits and renewals once a second | 0.52, 0.42 | The margin of every lease. A loss is dated, and has a witness, within half a second. |
| The gateways' tick and the stall detector every 100 ms, not 20 | 0.51, 0.47 | A pause of 50 ms is charged to HTTP requests, and shows a slow node. |
| Raft's tick every 250 ms, not 100 | 0.51, 0.48 | The time to elect a leader. |
| All four | 0.55, 0.31 | |

Even all four together miss the target on this machine. The profile is flat: 22% is the scheduler, 13% the monitor thread, 22% packets, 13% the store, 8% the timers and their work, and 4% each the syncs, the leaders and the memory monitor.

Next we would confirm a lead with Raft's heartbeats instead of a commit. That allows 2.5 commits a second in place of 4, with fresher leases, but it changes the protocol, and the second row bounds its gain.
Reaching 0.2 would take a mode in which an idle cluster detects failures more slowly.

## Wrong guesses

- **We expected the timers to be most of the cost.** Aligning them alone saved about 15%. The listener's deadline, which no search for tickers finds, showed up only in a trace of system calls.
- **The first rule for "busy"** was a fifth of a core in any 20 ms. An idle node's own burst of periodic work could pass that, and the runtime timers then kept it there. It is now a leaky bucket.

## A second look

With [the new proxy](lighter-generator.md) and [the new loop](waking-on-packets.md), two idle clusters side by side on a busy machine used 0.60 cores before and 0.57 after. All of that gain is the proxy's.
The nodes' profile is as flat as it was: 27% the scheduler, 12% the monitor thread, 22% packets, 12% the store and 8% timers. With no scheduler and no monitor at all, the cluster would still use about 0.38.
So the target needs fewer messages, and is still missed. [Three runs each on a quiet machine](speed-work-timed.md#idle) agree.
