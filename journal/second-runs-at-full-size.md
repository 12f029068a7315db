# The second runs at full size
<!-- topic: Speed -->

[Later runs](third-runs-at-full-size.md) have replaced these figures.

**The questions, written before the runs.** With spread standbys, slots for packets, shares of hosts and the mended placement, is the peak carried within twice the limit, beside 0.3.0 on the same machines?
Does the takeover recover a lost datacenter in 10 s, and does the sweep then find every key? Do 40 million actors get through the brief's faults? Fewer datacenters have no choice of standby, and no majority after a loss.

**The answers.** With 4 million actors the peak is carried with no failure, at twice the limit for the median call and 2.3 times for the slowest 1%. 0.3.0 failed 5.4% of it.
**A lost datacenter is still not recovered within a minute. And with 40 million actors one datacenter failed 15% of its peak, which was not traced.**

Every figure is from one run, on the same 35 virtual machines of 8 cores. Each of five sites had four nodes, and three machines with 200 hosts and a generator each. The load was 327,000 operations a second.
The nodes' machines lost 12 to 20% of their time to steal, where [the earlier ones](first-runs-at-full-size.md) had lost 7, and single ones lost [two thirds at times](candidates-on-machines.md#stolen-cores-go-from-machine-to-machine).
All traffic crosses a tunnel that runs on the same cores. [The runs on fourteen machines](candidates-on-machines.md) tried the changes one at a time.

## The peak, with 4 million actors

**The limit** for a local read is two bare round trips in a row: caller to node, and node to host. A write adds two more, for its Save and its commit. The trips were timed between the same machines during the run, and drawn at random.
One took 5.6 ms at p50 and 48 at p99. The limit leaves out the disk and all computing.

| Local calls, ms | p50 | Limit | Times | p99 | Limit | Times |
|---|---|---|---|---|---|---|
| `80f40320`: a read | 26 | 13 | 2.0 | 172 | 73 | 2.4 |
| A write | 55 | 29 | 1.9 | 249 | 108 | 2.3 |
| 0.3.0, which ran next: a read | 29 | 15 | 1.9 | 577 | 87 | 6.6 |
| A write | 64 | 34 | 1.9 | 1,015 | 131 | 7.7 |

After 40 s of the peak, one node in each of four datacenters was frozen for half of the time.

| | Failed at the peak, % | In the first 10 s of slowness | In the next 40 | Stolen at the peak, % | For an operation: µs | Packets | Bytes written |
|---|---|---|---|---|---|---|---|
| `80f40320` | 0 | 0.24 | 0.64 | 12 | 215 | 2.7 | 3,971 |
| 0.3.0 | 5.4 | 3.4 | 8.6 | 16 | 218 | 2.8 | 4,225 |

0.3.0 met the worse minutes, so the gap may flatter. Its latencies are of the calls that it answered. Neither run had a violation. **An operation costs what it did:** the gain is in the tail and the failures.

| Stage of 169,175 sampled calls, ms | Typical read | Slowest 1% | Typical write | Slowest 1% |
|---|---|---|---|---|
| The generator's lateness, the client's queue and its earlier attempts | 1.6 | 16 | 1.6 | 9 |
| Client to node, and back | 9.0 | 71 | 9.7 | 58 |
| In the gateway | 0.1 | 5 | 0.1 | 7 |
| Node to host, and back | 9.5 | 66 | 9.0 | 66 |
| In the host: its turn and the handler | 1.2 | 46 | 1.2 | 45 |
| Waiting for other Saves | 0.2 | 28 | 0.4 | 16 |
| Its Save to the leader, and back | | | 9.2 | 57 |
| In the leader's inbox | | | 0.6 | 15 |
| The commit | | | 14.7 | 38 |
| Queues for sending | 4.7 | 16 | 8.0 | 25 |
| In all | 26.2 | 247 | 54.8 | 335 |

| By machine | Half | 90% | The last |
|---|---|---|---|
| The median call through a node, ms | 35 | 44 | 45 |
| Making the awake actors, s | 25 | 32 | 32 |
| The final sweep, s | 8.3 | 9.7 | 10.6 |
| Handing in the records, s | 2.5 | 7.7 | 8.8 |

| Cores during the peak | Computing | In the kernel, where sending is | Stolen | On disk | Idle |
|---|---|---|---|---|---|
| Nodes' machines | 24% | 23% | 12% | 1% | 40% |
| Hosts' and generators' | 19% | 19% | 20% | 0% | 42% |

**Why the last were last: slower machines.** Two hosts' machines had 13% of the calls, and about 60% of the slowest. No call waits long in a gateway any more.
A node's profile is flat: 18% is system calls, 27% its leaders, 8% copying memory, and 6% its gateway.

## A lost datacenter

`region-loss.json` ran twice at the whole rate, with 10 million actors. [The takeover's page](takeover.md#at-full-size) has the details, and what limits an heir. 0.3.0 did not run it.

| | Target | `80f40320` | With three fixes |
|---|---|---|---|
| The first answer of an actor that fails over, s | 5 | 4.0 | 4.1 |
| `recovery_s` | 10 | **111,** which is never | **112** |
| `declared_recovery_s` | 10 | **57,** the run's end | **59** |
| Failed in the 20 s before the loss, % | 0 | 2.9 | 0.1 |
| Survivors' calls that failed after the declaration, of 9.7 million | None | 529,380 | 332,373 |
| Replicated writes lost; local ones | None | None; 682 | None; 247 |
| The copy's lag at p99, over the whole run, s | 1 | 10 | 30 |
| Reads of the sweep that failed, of 2.2 million | None | **973** | **2,143** |

Neither had a violation, but the keys of those reads are unverified. Each generator's first such failure was a refusal for overload. The fixes were for [a new leader's first turn](bugs/new-leader-sorts-dead-votes.md), the gateway's patience and the heir's pace.
In both runs one heir's datacenter was so short of good cores that it refused its own callers before the declaration too. So on these machines, `recovery_s` measures a lack of room as much as the recovery.

## The brief's faults, with 40 million actors

**This run has no report, and its record was never checked.** Our own script ended it after 15 minutes, while the records were being gathered. These figures are from the generators' lines of progress. The cut came 5 s late.

| Failed, % | The peak | Storms | A slow node | A node killed | Hosts killed | A cut | The 30 s after it |
|---|---|---|---|---|---|---|---|
| All | 3.0 | 2.7 | 6.5 | 13.1 | 10.5 | 15.0 | 10.5 |
| From us-west | **14.6** | 13.0 | 31.4 | 58.0 | 40.9 | 47.2 | 44.1 |
| From the worst of the other four | 0.2 | 0.2 | 0.3 | 2.5 | 7.1 | 14.2 | 2.9 |

The columns are rounded to 5 s, and those of faults include calls that had to fail. Three of us-west's nodes mostly gave their own lag as the cause. The fourth's log was not kept, and nor was any machine's steal.
So we do not know whether that datacenter had bad machines, or whether something grows with the population. The same site failed most with 0.3.0 in the run above, and so did its namesake on other machines before.
It is still the only standby of ap-northeast, and has a third of us-east's copies.

## What stands in the way

- **A datacenter of four such nodes has no room to lose one and a half.** Nodes refuse calls with a fifth of their cores idle, and in both losses the refusals gathered where only two or three good ones were left.
- **Nothing takes actors from a host whose machine is slow,** unless it is three times slower than the median.
- **An heir is paced too tightly, and scans take three times what recoveries do.**
- **The median is hops.** A write crosses four round trips, and is within twice their time.
- **CPU and bytes for an operation have not fallen.** [Neither the ring nor folding](keeping-writes-out-of-pebble.md) won.
