# The third runs at full size
<!-- topic: Speed -->

[Later runs](where-the-time-goes.md) have replaced these figures.

**The questions.** Why did 40 million actors [fail 3% of the peak](second-runs-at-full-size.md), and does their record pass the check? Do more shards end the refusals beside idle cores, and at what cost?
With its scans gone, does an heir recover a lost datacenter in 10 s? One machine can carry neither that load nor that population.

**The answers.** The population was not the cause: on better machines the same build carried the peak with no failure. Eighty shards ended the refusals after a loss of hosts, for 8% more CPU in nodes.
**A declared loss took 13 s on the best machines, and 34 to 55 s on others, and survivors' calls were refused in every run. And the heal of a cut still breaks P5.** No run lost a replicated write, gave a wrong answer, or failed a read of its sweep.

There were three sets of 35 virtual machines of 8 cores, called A, B and C here. Each of five sites had four nodes, and three machines with 200 hosts and a generator each. The load was 327,000 operations a second.
Every figure is from one run. Stolen time goes [from machine to machine](candidates-on-machines.md#stolen-cores-go-from-machine-to-machine), and **decides more than the build does,** so it stands beside each. All traffic crosses a tunnel that runs on the same cores.

## The peak, with 40 million actors

**The limit** for a local read is two bare round trips in a row: caller to node, and node to host. A write adds two more, for its Save and its commit. The trips were timed between the same machines during the run, and drawn at random.
The limit leaves out the disk and all computing. These are the first 60 s of `peak.json`.

| Build; machines; nodes' time stolen | Failed, % | | p50, ms | Limit | Times | p99, ms | Limit | Times |
|---|---|---|---|---|---|---|---|---|
| `ca6773fd`, 16 shards; A; 13% | 0 | A read | 14 | 8 | 1.8 | 95 | 45 | 2.1 |
| | | A write | 31 | 18 | 1.7 | 151 | 67 | 2.3 |
| `b02ae4e9`, 80 shards; C; 16% | **0.31** | A read | 29 | 16 | 1.9 | 377 | 87 | **4.3** |
| | | A write | 65 | 35 | 1.8 | 540 | 129 | **4.2** |
| The same run's last 12 s before its storms; 13% | 0 | A write | 58 | 32 | 1.8 | 217 | 121 | 1.8 |

The rest of this section is of `b02ae4e9`. A bare round trip took 6.5 ms at p50 and 61 at p99. An operation took 2.6 packets, and wrote 4,159 bytes.

| Stage of 87,137 sampled calls, ms | Typical read | Slowest 1% | Typical write | Slowest 1% |
|---|---|---|---|---|
| The generator's lateness, the client's queue and its earlier attempts | 1.7 | 23 | 2.0 | 29 |
| Client to node, and back | 10.1 | 167 | 10.9 | 162 |
| In the gateway | 0.1 | **561** | 0.1 | **589** |
| Node to host, and back | 10.1 | 46 | 9.9 | 48 |
| In the host: its turn and the handler | 1.3 | 9 | 1.4 | 5 |
| Waiting for other Saves | 0.2 | 47 | 0.5 | 25 |
| Its Save to the leader, and back | | | 10.3 | 55 |
| In the leader's inbox | | | 0.8 | 12 |
| The commit | | | 19.1 | 117 |
| Queues for sending | 5.8 | 21 | 9.9 | 40 |
| In all | 29.1 | 875 | 64.8 | 1,081 |

| By machine | Half | 90% | The last |
|---|---|---|---|
| The median call through a node, ms | 40 | 58 | 148 |
| Making the sleeping actors that the run leaves alone, s | 183 | 224 | 224 |
| Making the awake ones, s | 17 | 22 | 22 |
| The final sweep, s | 16 | 18 | 18 |
| Handing in the records, s | 6 | 18 | 21 |

One machine then checked the record, in 79 s.

| Cores during the peak | Computing | In the kernel, where sending is | Stolen | On disk | Idle |
|---|---|---|---|---|---|
| Nodes' machines | 29% | 23% | 16% | 1% | 31% |
| Hosts' and generators' | 20% | 18% | 17% | 0% | 45% |

**Why the last were last: slower machines.** Two of us-west's four nodes lost 47 and 37% of their time. That datacenter's callers had 99% of the refusals, all in the first 19 s, and two of its nodes had nearly three quarters of the slowest calls.

## The brief's faults

The same two runs went on through these. The cut's column leaves out the calls that had to fail.

| Failed | Storms | A slow node | A node killed | A third of a datacenter's hosts killed | Refused in a cut of 94 s | In the 30 s after it | Violations of P5 |
|---|---|---|---|---|---|---|---|
| `ca6773fd`, on A | 0 | 0 | 0 | 85,380 | 100 | 8,867 | 41 |
| `b02ae4e9`, on C | 0 | 0 | 0 | 0 | 1,226 | **17,919** | **11,028** |

Of the 85,380, about 26,000 were at the restarted node of another datacenter, as it took its shards back. The last two columns are [the healed datacenter's refusing its own calls](bugs/returning-home-refuses-its-own.md), for 8 s and for 3.

## The changes, one after another

These had 8 million actors. After the peak, one node in each of two datacenters was frozen for half of the time. Then a node was killed, and then a third of one datacenter's hosts. The rows are not in the order in which they ran.

| Build; machines | Stolen at the peak, %: nodes; hosts | A write: p50, p99, ms | Its limit | Failed: the peak | Slow nodes | The node | The hosts | µs an operation |
|---|---|---|---|---|---|---|---|---|
| `ca6773fd`, 16 shards; B | 15; 19 | 62, 313 | 32, 117 | 31,147 | 0 | 0 | 49,462 | 220 |
| With [slow hosts' actors moved](slow-hosts.md), and the standby's arrears; B | 9; 10 | 41, 166 | 19, 57 | 0 | 0 | 0 | 62,448 | 210 |
| That, with [80 shards](enough-shards.md); B | 9; 7 | 39, 153 | 19, 56 | 0 | 0 | 33,290 | 0 | 221 |
| And [reads beside the leader](reads-beside-the-leader.md), and [fixes for lost hosts](lost-hosts.md); B | 11; 14 | 45, 403 | 25, 100 | 0 | 46,859 | 16,204 | 11 | 230 |
| 0.3.0; C | 19; 29 | 89, 776 | 51, 238 | 64,297 | 260,393 | 247,600 | 284,587 | 208 |
| `feb480fa`, which ran next; C | 17; 21 | 68, 321 | 39, 130 | 0 | 0 | **491,131** | **334,970** | 246 |

The 33,290 followed a stall of one disk, and the 46,859 and 16,204 were in a datacenter with two nodes that lost half of their time beside the frozen one. None was where the node had been killed.
**The last row's failures were nearly all where it had been.** The three other nodes there lost 12 to 63% of their time, and two of them led 40 shards each. The killed one was back after 8 s and half idle, but led nothing for 20 s more, while those two refused calls.
So over the whole run that build failed as many calls as 0.3.0, and took 18% more CPU for an operation, or 25% in its nodes.

Only the column for hosts shows a change's own gain, and the second row's figure there may be partly due to actors that were being moved. **An operation has become dearer, and not cheaper.**

## A lost datacenter

`region-loss.json` ran at the whole rate, with 10 million actors. The loss came at 40 s and the declaration at 100, and the run ended at 150. [The heir's page](an-heirs-pace.md) has each change.

| Build; machines | Nodes' time stolen once declared, % | First answer, s | `recovery_s` | `declared_recovery_s` | Lost actors' calls that failed once declared, of 813,000 | Survivors' calls that failed: before it; after |
|---|---|---|---|---|---|---|
| Target | | 5 | 10 | 10 | | None |
| `ca6773fd`; A | 6 | 3.9 | 109 | 52 | 15,039 | 0; 1,099 |
| With the index of copies, no window, and 80 shards; B | 5 | 3.8 | 110 | 34 | 10,866 | 0; 47,558 |
| And paced only at a crowded gateway, with reads beside the leader; B | 2 | 3.5 | 68 | **12.7** | 6,594 | 0; 46,918 |
| And paced at every survivor (`b02ae4e9`); C | 9 | 3.8 | 112 | 55 | 97,492 | 531,526; 277,547 |
| The same, and fewer wakes read at once (`feb480fa`); C | 7 | 3.8 | 70 | 51 | 6,228 | 0; 42,697 |

**The first two figures end with the last period of 10 s in which one call in a thousand took over a second,** whatever the cause. In the third run, calls to actors that fail over were prompt 5 s after the loss. The declaration's rush then held some up for 6 s, and that is its 68.
In the fourth, one of us-west's nodes lost 45 to 60% of its time throughout, and another 10 to 30%. That datacenter refused its own callers from the loss on, and some of its shards had [failed over under setup's load](bugs/flood-of-creates-caused-a-failover.md).
In the fifth, on the same machines at a better time, the last of the lost actors' calls failed about 16 s after the declaration. Bouts of slow calls at eu-west then set the figure.

**In the second, third and fifth runs eu-west's callers had most of the refusals, 4 to 13 s after the declaration, and about as many each time.** So the three ways of pacing have not changed that, and it is probably not the machines' doing.

## What stands in the way

- **A datacenter of four such nodes can do without one, and not without one and a half.** Most refusals that are left came where two machines were bad at once. Nothing sends a datacenter's work elsewhere.
- **A node that returns is trusted too slowly** for a datacenter that is refusing calls without it.
- **An heir is chosen for its copies, and not for its room.** The nodes that refused calls in the third run were 73 and 80% busy before the declaration.
- **The backlog after a heal still takes the room of calls,** for some seconds.
- **The median is hops.** A write crosses four round trips, and is within twice their time.
- **[The cost of an operation is flat,](twice-the-load.md)** and more shards add to it.
