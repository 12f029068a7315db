# Past runs of the benchmarks
<!-- topic: Speed -->

This was the manual's page on performance at `26588f8b`. It had grown to 6,000 words about some fifty builds, so a reader could not tell what today's does. [The manual](../docs/performance.md) now has only that.

One 32-core machine carries **0.35 of Tidewell's peak** at a p99 overhead of 22.5 to 25.4 ms, which is at the edge of the target of 25. At a quarter, a local read takes **1.9 ms** at p50 and a durable write **5.3 ms** ([below](#reads-writes-and-load-on-one-machine)).

On separate machines Berth carries the whole peak with no failure and no wrong answer, but **misses the target.** It [last ran there](#latency-on-separate-machines) before [the fixes for correctness](#what-the-fixes-for-correctness-cost), on machines with busy neighbours:
47 ms and 117 µs an operation (`60fd5a3`). The best on any set of machines was 31 ms and 101 µs, by an older build (`b3d11ff`). From [The targets](#the-targets) on, the figures are also from before those fixes, except tldraw's.

The *p99 overhead* is the worst p99, over the network's floor, among calls and get-or-creates on awake, cold and new keys ([journal](bench.md)). TLS and fsync were on.
**A figure is of `a8ac31c` unless another commit is named, and from one run unless several are given.** Each is in [results](results/manual/README.md), or on the journal's page that it links to.

- **One machine:** a 32-core virtual machine (AMD EPYC) on a shared host. It held 15 nodes, 10 hosts, the delay proxy and the generator, and tokens were off.
  "Steal" is how long its cores waited for physical ones, in all, during a run. Heavy steal can double the p99 overhead. Where it says 30 cores, tests ran on the other two.
- **Separate machines:** 35 virtual machines of 8 cores, with 20 nodes and 3,000 hosts, and tokens on. Machines matter more than anything that we changed:
  earlier builds, on worse sets, were two and three times slower. [The journal](full-size.md) has the profiles, the attacks, and what we would try next.

## Reads, writes and load on one machine

    docs/measure.sh load 0.25     # and 0.35

These are three runs each of `3425d186`, with a fortieth of the actors, 15 timed seconds and at most 26 s of steal. None had a failure or a violation. Latency is in ms. That of a local call is whole, and the rest is above the network's minimum.
Release 0.1.0, which keeps no standby copy, ran alternately with it. Each ran as its own `berth dev`, under the same generator with `--cluster`.

| | Target at 0.25 | 0.1.0 at 0.25 | Scale 0.25: 81,881 operations a second | Scale 0.35: 114,634 |
|---|---|---|---|---|
| Local read, p50 | 0.6, **missed** | 3.4, 3.5, 3.1 | 2.3, 1.8, 1.9 | 3.2, 2.6, 2.8 |
| Local durable write, p50 | 1.5, **missed** | 8.4, 8.6, 7.6 | 6.3, 4.9, 5.3 | 8.8, 6.9, 7.4 |
| Create, p50 | 3.5, **missed** | 10.9, 11.5, 9.4 | 11.4, 9.5, 9.8 | 13.5, 12.0, 12.6 |
| p99 overhead | 8, **missed** | 18.7, 24.0, 16.1 | 24.2, 25.1, 21.1 | 25.4, 22.5, 24.4 |
| CPU an operation, µs | | 198, 199, 182 | 230, 234, 232 | 169, 171, 170 |
| Cores of the generator; of the proxy | | 2.3; 1.5 | 2.3; 1.3 | 2.7; 1.4 |

**The goal of the whole peak on one machine, at 60 µs an operation, is missed.** At a quarter, the p99 overhead and the CPU time are worse than 0.1.0's. Berth spends spare cores on answering sooner, so an operation costs less as they get short.
Scale 0.35 leaves no room for steal: a machine that lost 3 to 5 cores had 33 to 68 ms there. Scale 0.4 took 32 to 50 ms, with about 90 s of steal ([journal](when-cores-are-short.md)).
The following are of `2dbca6e6`, and had no failure either. [The journal](speed-work-timed.md) has their method.

| Three runs each | Target | Measured |
|---|---|---|
| Scale 0.35, with everything confined to 14 cores | | 96 to 97 µs; the p99 overhead is 165 to 574 ms |
| `agents.json` at scale 0.25, cut to 150,000 actors and 15 s | 250 µs; 25 ms | **Missed:** 663 to 726 µs; 47, 93 and 768 ms. The p99 of all operations is 252 to 363 ms |
| `berth dev`, idle | 0.2 cores | **Missed:** 0.65 to 0.69 |

## Tasks

    experiments/agents/measure.sh -agents 1000 -language go     # and typescript

1,000 agents each send 50 tokens a second to a reader in another datacenter. These are three runs each, on a 32-core machine that did nothing else ([journal](task-output.md#a-thousand-agents)). Every token came, in order.

| | Target | Go | TypeScript |
|---|---|---|---|
| A token, p99 over the floor | 25 ms | 16 to 20 | 17 to 19 |
| A call to such an actor | 25 ms | 15 to 19 | 16 to 17 |
| A cancel | 25 ms | 13 to 15 | 23 to 44, **missed** |
| The last task to resume after its host is killed | 3 s | 1.3 to 1.6 | 1.6 to 2.2 |

## Large state

These are calls over HTTP to [a lazy kind](../docs/large-state.md) with values of 1 KB, in one datacenter of three nodes. Three runs of `0d65b6b5` had eight cores each of one quiet machine, whose memory held the nodes' files.
Each figure is the worst of the three: `go test ./test/e2e -run TestTimeLazyKinds -v -wake-mb 1,50,700`.

| p50 / p99, ms | Go | TypeScript |
|---|---|---|
| Wake 1 MB, and read one key | 1.9 / 6.3 | 4.2 / 12 |
| The same at 50 MB | 1.8 / 3.2 | 3.3 / 13 |
| At 700 MB | 2.6 / 27 | 3.9 / 7.6 |
| At 1 MB, with the receipts of 1,000 recent writes | 4.6 / 11 | 9.3 / 24 |
| At 50 MB if the kind is not lazy, in one run with `-wake-whole` | 150 / 223 | 272 / 322 |
| Awake: a call that reads nothing | 0.6 / 1.1 | 0.6 / 1.6 |
| Awake: read any key of 700 MB | 1.3 / 2.2 | 1.5 / 4.3 |
| Awake: overwrite any key of 700 MB | 2.5 / 3.7 | 2.4 / 5.8 |
| One scan of 20 MB that is not in the cache | 197 | 433 |

With `-wake-crowd 1000`, a host with a budget of 256 MiB scanned 1,000 actors of 2 MB. In Go it took at most 173 MiB, and all stayed awake. In TypeScript it took 244 MiB, but put them to sleep as it went.
On a busy machine, [a write of 64 MiB](large-writes.md) took 1.0 to 2.6 s.

## SQL

These are calls over HTTP to [a database](../docs/sql.md) with rows of 1 KB. Three runs of `cdf92859` had eight cores each of one quiet machine.
Each figure is the worst of the three: `go test ./test/e2e -run TestTimeSQL -v -wake-mb 1,500 -wake-rounds 50`.

| p50 / p99, ms | Go | TypeScript |
|---|---|---|
| Wake 1 MB, open it and read one row | 3.7 / 6.8 | 8.6 / 17 |
| The same at 500 MB | 4.9 / 8.5 | 8.3 / 14 |
| Awake: read any row of 500 MB | 2.0 / 3.6 | 3.9 / 11 |
| Awake: insert a row there | 2.1 / 3.3 | 3.0 / 7.2 |
| Awake: write a key there | 1.7 / 2.5 | 2.6 / 6.7 |

Memory is from one run of `7b2e74d2` on a busy machine, with `-wake-crowd 1000`. While it filled 1,000 databases of 300 KB, a host with a budget of 512 MiB took at most 259 MiB in Go, and 341 in TypeScript.

## The standby copy

Three runs each, on one machine that did nothing else. [The journal](cost-of-the-standby.md) has each run and its commit.

| | Target | Measured |
|---|---|---|
| Lag at a quarter of the peak, p99 | 1 s | 0.4 s at most |
| CPU for an operation there, against copying off | 10% more | **Not shown:** 2% more in the one quiet pair of runs, and 14% between medians. That is 170 to 200 µs, against 164 to 191 |
| p99 overhead there, against copying off | no more | **Missed:** 20 ms against 16 in that pair |
| A `replicated` write, p99 over the round trip to the standby | 15 ms | 5 to 6 ms with 4 callers, 9 with 200, and 12 to 14 with 1,000. A kind that always waits takes 9 to 10 with 32 callers of one actor, and **misses** it with 1,000 callers: 14 to 17 |
| After `declare-lost`, with 100,000 actors all called: the slowest call; all recovered | 2 s; 15 s | 1.2 to 1.4 s; 10.2 to 11.8 s |

    bin/berth bench workloads/peak.json --scale 0.25 --standby on     # and off; with 150,000 actors, and 12 s timed
    go run ./experiments/replicated .berth/cluster.json
    BERTH_SOAK=1 go test ./test/e2e -v -clusters 1 -run TestHowLongRecoveryTakes

## Many shards

    docs/measure.sh load 0.25     # with --shards 12, then 120, in the script's flags

**120 shards take 18% more CPU than 12, which misses the target of 15%.** That compares the medians of three alternating runs of `cdf92859`: 175, 205 and 205 µs an operation, against 147, 173 and 179.
Steal was heavy, at 204 to 495 s a run, so a quiet machine may differ ([journal](smooth-writes.md#many-shards-and-the-standby-under-steal)).

## Losing and evacuating a datacenter

    docs/measure.sh region-loss     # with the workload's population set to 4000000
    docs/measure.sh evacuate

The loss ran three times at `cdf92859`, at scale 0.25 with a tenth of the population, on 32 cores that did nothing else. **The second run did not finish in 480 s, and we do not know why.** The other two took about 270 s, with 15 and 20 s of steal.

| | Target | Measured |
|---|---|---|
| After a loss, the first answer of an actor that fails over | 5 s | 3.6 and 3.5 s |
| 99.9% of their calls prompt | 10 s | 5.2 s in both |
| Replicated writes lost; violations | none | None. Of the writes that did not wait for the standby, 280 and 258 were lost |
| Failed calls among the survivors | none | **Missed:** 29 in each run, all before the loss was declared |
| Their p99 overhead: before, failing over, failed over, declared | twice the usual | **Not shown:** 41, 78, 25 and 80 ms; then 212, 70, 23 and 72. That is within twice the p99 before the loss, which was unusually high, but three times that of the calmest phase |
| Evacuating 100,000 awake and 2 million sleeping actors of about 1 KB | 180 s | **Missed:** 180 to 185 s, with no failed call |
| The slowest call meanwhile | 1 s | **Missed:** 2.5 s, though under 1 s in 33 of 36 periods of 5 s |

[The journal](recovering-quickly.md#a-quarter-of-the-load) has more on those runs.
The evacuation is one run on 32 cores that did nothing else.

## What the fixes for correctness cost

    docs/measure.sh peak

This is all of `peak.json` at scale 0.25: 10 million actors, and 81,881 operations a second for 180 timed seconds. The two builds ran alternately on a machine that did nothing else, with no failure or violation.
Latency is in ms above the network's minimum. [The journal](cost-of-the-fixes.md) lists the costs that this workload does not show.

| Runs 1, 2, 3 | Before, `5f53012a` | After, `2f441f82` |
|---|---|---|
| p99 overhead | 17.2, 15.1, 15.6 | 15.8, 16.0, 16.6 |
| Call to an awake actor, p50 | 3.9, 3.7, 3.8 | **4.0, 4.0, 4.0** |
| The same, p99 | 11.0, 9.9, 10.2 | **12.3, 12.4, 12.6** |
| Call that wakes, p99 | 11.3, 10.2, 10.6 | **12.9, 12.9, 13.1** |
| CPU an operation, µs | 177, 163, 168 | **180, 182, 185** |
| Largest node, MiB | 1,166, 1,173, 1,158 | **1,199, 1,185, 1,202** |
| Space amplification | 1.97, 2.00, 2.00 | **2.42, 2.41, 2.40** |
| Steal, s | 54, 5, 13 | 11, 10, 10 |

Bold marks a median outside the range of the runs before. By the medians, an operation takes 9% more CPU, calls are about 2 ms slower at p99, the largest node takes 3% more memory, and the disks hold a fifth more.
The newer build [asks for no huge pages](bugs/huge-pages-stall-nodes.md), and the older one does. These runs do not separate that from the other fixes.
[Earlier comparisons](cost-of-the-fixes.md#earlier-comparisons), with fewer of the fixes, found up to 11% more CPU, and one run of 31.4 ms. The older build took 161 to 177 µs in those, so part of the 9% may be noise.

## The targets

| Work | Target | Measured | |
|---|---|---|---|
| The whole peak, separate machines | 25 ms; 150 µs of CPU an operation; no failure | `b3d11ff`: 31 ms, set by creates; 101 µs; none. 90 timed seconds, not 180. | the p99 overhead **missed** |
| A datacenter cut off for 90 s, separate machines | Its local calls keep the p99 overhead; no duplicate | `b3d11ff`: p99 17.9 ms, and 17.6 before the cut. No duplicate, and no failure from 3 s after the heal. 3 million actors, not 40. | met |
| Lost nodes and hosts, one machine | No failure; calls at most 1.5 s over the floor for a node, 4.5 s for a host | None; 0.39 s for a killed node, 0.47 for two, 1.11 frozen; 3.2 to 3.6 s for a host | met |
| The same, separate machines | | `b3d11ff`: none; 0.71 s, 0.79 and 1.31; 4.04 s for a host. 3 million actors. | met |
| A storm on one key | Slowest 250 ms; other keys' p99 at most doubles | 185 to 209 ms; others' p99 10 to 19 ms in each second | met |
| New keys | Twice etcd's creates per core; p50 within 8 ms of the floor; 25,000 a second | 3.7 times etcd. p50 2.8 to 3.5 ms at 500 a second, and 9.0 to 10.7 at about 24,500. Separate machines held 25,000, at 64 ms (`fa68d24`, on the worst set). | met, but p50 **missed** at that rate |
| Read-only calls | At most twice a bare chain's CPU | 1.2 to 1.3 times the chain by the Go client, and 0.7 to 0.8 over HTTP. A little less than Proto.Actor. | met |
| One hot actor | 20,000 durable writes a second; neighbours unharmed | 29,400. Neighbours' writes go from 3.9 ms at p99 to 8.1. | met, if that is no harm |
| Memory and disk | A node 4 GiB; a binding 100 B a replica; an awake actor 2 KB beyond its state | 2.1 GiB at the peak (`b3d11ff`), though `fa68d24` [reached 4.1](full-size.md) after three more workloads, with 46 B a binding. An awake actor [is under 2 KB](host-round-trips.md) of live heap, in simulated time. | met |
| Twice what the cluster can carry | 80% of the best throughput, the rest refused at once; normal in 5 s | [`f10f53a`](results/manual/overload.json) kept over 80%; that share has not been measured since. Refusals take 0.4 ms at p50, but 1.4 s at p99. Normal in 2 s. | "at once" **missed** at p99 |
| 3, 6 and 12 nodes a datacenter | CPU an operation flat within 25% | `1ccdebf`: 196, 189 and 185 µs [on separate machines](results/manual/machines-nodes.json), though only one datacenter grew. The p99 overhead rose: 22, 25 and 63 ms, and we do not know why. See also [ten times Tidewell](ten-times.md). | met |

Run each command below from the repository's root, after `make build`. [`docs/measure.sh`](../docs/measure.sh) shows how each workload is shortened.

## Against the baseline and the rivals

![Berth beside its baseline and its rivals](plots/rivals.svg)

    docs/measure.sh quarter

The [baseline](baseline.md) and Berth ran alternately at 81,881 operations a second, with no failure or violation.
The workload was cut to 1 million actors from 10, and 45 timed seconds from 180. As many were awake: 500,000.

| Runs 1, 2, 3 | Baseline, `8bd95ad` | `a8ac31c` |
|---|---|---|
| p99 overhead, ms | 98, 90, 83 | 18.5, 18.4, 21.4 |
| Awake calls, p99 | 49, 44, 41 | 10.6, 10.1, 11.2 |
| Calls that wake, p99 | 87, 82, 76 | 13.9, 13.2, 15.0 |
| CPU an operation, µs | 280, 280, 280 | 164, 161, 165 |
| Steal, s | 24, 4, 3 | 2, 1, 2 |

New keys set the p99 overhead, since each [waits for three commits](three-commits.md).

**The later features cost a little that was not won back.** Sockets, streams, alarms, tokens, limits and traces came after `f10f53a`, and [side by side](winning-back.md) they cost about 2% of the CPU.
In turn, a read-only call took 21.6, 21.2 and 20.1 µs there, and 19.5, 22.8 and 22.9 here. On another day `f10f53a` [had 141 to 176 µs](results/baseline.json) in the table above, beside much the same baseline, so the cost may be more.

| Read-only calls, three runs | Calls a second | Servers' CPU, µs |
|---|---|---|
| Bare chain | 598,000 to 680,000 | 16.9 to 17.2 |
| Proto.Actor, one hop | 306,000 to 334,000 | 21.5 to 23.0 |
| Berth | 259,000 to 268,000 | 20.3 to 22.2 |
| Bare chain, HTTP | 72,000 to 74,000 | 141 to 145 |
| Berth, HTTP | 69,000 to 75,000 | 98 to 113 |

| Creates, three runs each, in turn | etcd | Berth |
|---|---|---|
| Servers' CPU for one, at its cheapest, µs | 500, 502, 530 | 135, 137, 145 |
| The most in a second | 30,000, 29,600, 27,200, with failures | 147,600, 138,400, 127,500, with none |

Five etcd members ran behind a delay proxy with the same round trips; that harness was not kept. `docs/compare.sh etcd` [repeats the comparison](bursts.md#against-etcd). [experiments/](../experiments/README.md) explains `rivals calls`, `rivals hot` and `rivals creates`.

Two things were given up for the rest. A hot actor took far more writes before its callers were made to [wait in line](overload.md).
And a crowd of callers who each wait for their answer got more calls before [the beat](trade-offs.md) was lengthened.

## Wait against load

![Wait against load](plots/load.svg)

    for s in 0.01 0.1 0.25 0.4 0.6 0.8; do docs/measure.sh load $s; done

The plot is of `a8ac31c`, which had no standby copy, on 30 cores. These runs are short and have few actors, which flatters them. The p99 overhead is under 25 ms at scales 0.1 and 0.25, 30 ms at 0.4, 55 at 0.6 and 128 at 0.8.
The 85 ms at the lightest load is the slowest of a few new keys, most likely [one that two datacenters claimed at once](claims-that-meet.md).

`docs/measure.sh one-dc 1` gives one datacenter its whole share of the peak, and leaves the others to hold its copies. Use it to profile a full-size node on a few cores.
Each line of `measure.sh` has the p50 and p99 of local reads and writes, and the cores of the nodes, the hosts, the generator and the proxy.

## Overload

![Twice what the cluster can carry](plots/overload.svg)

    docs/measure.sh overload

Nodes and hosts had four cores. They were offered 98,000 operations a second, and answered 38,000 to 60,000. The Go client refuses by itself while a gateway is full; callers over HTTP do not have that.
[The journal](overload.md) has more.

## The storm

![The storm](plots/storm.svg)

    docs/measure.sh storm

On 30 cores, with a tenth of the actors. The storms were whole: 5,000 get-or-creates each. Their waits include the floor.
[Storms in which half of the clients call](storms.md) are run by `docs/measure.sh storm-calls`.

## Through failures

![A timeline through six faults](plots/failover.svg)

    docs/measure.sh failover

On 30 cores, with a tenth of the actors. A server is a node, and a worker a host.
A clean restart adds nothing that shows: at `1f7f893`, in `workloads/restart-calm.json`, the slowest call took 163 to 191 ms around a node's or a host's, and 171 with no fault.

## While it is operated

[At `1f7f893`](results/manual/quarter-1f7f893.json), at scale 0.25 with the population cut to a tenth. No call failed in these, and none was over 0.5 s late.

| | `resize.json` | | | `rolling.json` | | | `backup.json` |
|---|---|---|---|---|---|---|---|
| | Adding nodes | Rebuilding one | Removing one | All hosts | All nodes | Both | |
| p99 overhead, ms | 28 | 44 | 33 | 42 | 100 | 112 | 26, then 152 |

A restore did not finish in that set of runs, and [was made faster](backup.md). [At `dd4901a`](results/manual/quarter-dd4901a.json), under heavy steal, a datacenter's 114,000 actors were backed up in 11 s and restored in 22,
with no violation. 25,856 operations failed meanwhile, all excused by the loss or the hold. **A backup slows other calls:** the p99 overhead went from 35 ms to 72 and 110 while five ran in turn.

## Unkind traffic

    docs/measure.sh flat     # and steep, one-region, abroad, big-payloads, bursts, big-states

Short runs at scale 0.25 on 30 cores, of the files in [workloads](../workloads/README.md). Nothing failed.

| | Flat skew | Steep skew | One region | Half from abroad | 64 KB payloads | Bursts that create | Megabytes of state |
|---|---|---|---|---|---|---|---|
| p99 overhead, ms | 20.4 | 21.6 | 23.4 | 23.7 | 19.0 | **117, 56, 67** | **108** |

- **Bursts that create** are worst in the second in which three calls in ten do. Steal was heavy in all three runs. `130a9a9`, in turn with the last two, had 61 and 141 ms.
  `f10f53a` [had 29](results/unkind.json), with a fifth as many awake and no steal; we have not timed those two builds side by side, but [they do the same work for a create](bursts.md).
- **Megabytes of state are a cliff,** since a wake [loads all of it](large-states.md). Calls to awake actors had a p99 of 16 ms.
- **From abroad,** traffic in which two datacenters often claim one key at once [pays a second round](claims-that-meet.md). This workload seldom does.

## Thirty minutes

`workloads/long.json` at scale 0.15, with all its traffic in one datacenter, so that each of three nodes had **a full-size node's load**: 49,126 operations a second between them.
It ran on nine virtual machines, with 6 million actors and 200 hosts, at `cfd192d` ([report](results/manual/machines-long.json)). None of 90 million operations failed.
The p99 overhead was 21.5 ms, and an operation cost 86 µs.

    jq '.phases[0] += {weights: [1,0,0,0,0], locality: 1} | .phases[0].rates.move=0' workloads/long.json > long.json

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| p99 overhead, ms | 20.3 | 28.6 | 20.0 | 20.0 | 18.4 | 19.1 | 20.3 |
| Largest node, MiB | 1,237 | 1,182 | 1,137 | 1,155 | 1,187 | 1,179 | 1,218 |
| Host process, MiB | 799 | 888 | 894 | 895 | 895 | 896 | 896 |
| Compaction debt, MiB | 1,868 | 669 | 1,001 | 1,112 | 946 | 1,077 | 908 |
| Disk, MiB | 3,259 | 5,742 | 7,033 | 7,109 | 7,174 | 7,390 | 7,291 |

Nothing drifts, though the worst minute, the third, had 35.9 ms. The disk takes ten minutes to reach its level, and then follows the new keys and their state.
[Three smaller runs](results/long.json) came before it. One at scale 0.1, on a machine that lost half its CPU time, [failed from its eleventh minute](overload.md), when the generator fell behind.

## Heavy writes and surges on one machine

    bin/berth bench workloads/agents.json --scale 0.25 --node-memory 4GiB
    docs/measure.sh surge     # and surge-10, surge-http

These are single runs of `35c5ee0e`, and none had a violation. Their figures are in the journal, under [heavy writes](heavy-writes.md#the-result-on-one-machine) and [admission control](admission-control.md#at-full-length).

| Work | Target | Measured | |
|---|---|---|---|
| `agents.json` at scale 0.25 | No failure; space amplification 3 | None; 2.4 | met |
| | p99 25 ms over the floor; 300 µs an operation | 778 ms and 530 µs under 2,879 s of steal. A shorter run under 566 s had 70 ms and 671 µs. | **missed** |
| A surge by the Go client, 1.4 times what was answered | Refusals in 50 ms at p99; no timeout; normal in 5 s | 5.6 ms; none; 1 s | met, but the target is for twice |
| At scale 0.04, about 3 times, on `6929861` under 1,766 s of steal | The same | 39 ms; none; 2 s | met |
| The same at 8.8 times | The same | 97 ms; none; no failure after 5 s | refusals **missed** |
| Over HTTP, at 1.65 times | The same, but for timeouts at the frozen node | 2.4 s; 6,827, all at one node; 1 s | refusals **missed** |

In the last two, throughput **fell well under the target of 80%** for about 17 s after the frozen node thawed.

## Heavy writes on separate machines

Single runs on virtual machines, with a memory budget of 4 GiB for each node. Latency is p99 above the network's minimum. [The journal](heavy-writes-on-machines.md) has the details, and [this page](../docs/benchmarks-on-machines.md) the commands.
"Earlier" means a build from `ba6a7da` to `2e57355`, whose report was not kept. The others are in [the results](results/manual/machines-heavy-writes.jsonl).

| Work | Target | Measured | |
|---|---|---|---|
| `agents-long.json` at scale 0.6, on 20 nodes of 4 cores | No failure; level over the last 20 minutes | `c106862`: none of 121.6 million timed operations failed, at 67,542 a second. 6,020 of the final sweep's 7.5 million reads timed out. p99 doubled in the last two minutes. | **missed** in those two respects |
| Memory | A node stays within 4 GiB | At most 2.5 GiB there, and 3.0 in any of these runs | met |
| A surge of about 1.75 times capacity, by the Go client | 80% answered; refusals in 50 ms; timeouts only at the frozen node; normal in 5 s | Earlier: 86%; 3.9 ms; 37 timeouts, at two nodes; within 5 s | timeouts **missed** |
| Over ten times capacity | The same | Earlier: 10,500 answers a second; 215 ms, with the generator 143 ms late; 3 timeouts; within 5 s | refusals **missed** |
| About 1.5 times the wakes that a datacenter can carry | No admitted request times out | `c106862`: 8,670 of 253,000 calls timed out. Since [a fix](heavy-writes-on-machines.md#the-cause), a reproduction on one machine has none. | **missed**, and not run again |
| A node returns after 2 minutes, and another with an empty disk | One snapshot for each shard; half of a plain copy's rate; p99 at most doubles | `4b6d87f`: one snapshot; 152 and 162 MB/s against 222; up to 3 times; no failure. Earlier builds [paced snapshots](catching-up.md#why-snapshots-are-not-paced), and did both better and far worse. | p99 **missed** |
| A node that runs half of the time | p99 within 1.5 times; no flapping | Earlier: 35.6 ms before and 34.2 during; no failure. A node with a throttled disk handed over in about 3 s, and did not flap. | met |

| Minute of `agents-long.json` | 1 | 5 | 11 | 15 | 20 | 25 | 28 | 29 | 30 |
|---|---|---|---|---|---|---|---|---|---|
| Median of all operations, ms | 20.1 | 16.8 | 15.0 | 17.2 | 17.6 | 17.0 | 16.8 | 17.6 | 18.2 |
| Worst p99 among kinds of call, ms | 168 | 182 | 142 | 216 | 237 | 228 | 230 | 498 | 458 |
| Largest node, MiB | 1,802 | 2,314 | 2,413 | 2,496 | 2,485 | 2,523 | 2,532 | 2,554 | 2,567 |
| Space amplification | 1.57 | 1.91 | 1.91 | 1.91 | 1.88 | 1.87 | 1.86 | 1.86 | 1.86 |
| Compaction debt, MiB | 2,553 | 2,043 | 1,894 | 1,317 | 1,456 | 1,388 | 1,415 | 1,447 | 1,342 |

## Latency on separate machines

`peak.json` ran unchanged on 35 virtual machines of 8 cores, with 20 nodes and 3,000 hosts, by [these commands](../docs/benchmarks-on-machines.md). `282ff26` was given the present benchmark's code, and ran alternately with the new builds.
No run had a failure or a violation. The machines lost 7 to 40% of their busy time to their neighbours, so every p99 is far higher than on earlier sets. [The journal](latency-budget.md) has the budget for each hop.

| In order; latency in ms above the network's minimum | p99 overhead | CPU an operation, µs | Get-or-create, p50 / p99 | Awake call | Call that wakes | Create | Largest node, GiB |
|---|---|---|---|---|---|---|---|
| `282ff26` | 131 | 132 | 5.3 / 36 | 16.6 / 82 | 24.7 / 106 | 35.2 / 131 | 1.3 |
| `c3f3e02` | 105 | 123 | 4.0 / 32 | 12.1 / 73 | 12.5 / 72 | 22.3 / 105 | 3.1 |
| `282ff26` | 135 | 128 | 4.4 / 32 | 14.0 / 81 | 21.1 / 110 | 28.9 / 135 | 1.3 |
| `4b6d87f` | 73 | 115 | 3.1 / 20 | 9.2 / 47 | 9.4 / 46 | 15.2 / 73 | 2.8 |
| `60fd5a3`, after one machine was replaced | 47 | 117 | 3.2 / 20 | 9.6 / 40 | 9.9 / 38 | 16.2 / 47 | 2.8 |
| `282ff26` | 75 | 124 | 3.7 / 30 | 12.0 / 62 | 18.1 / 72 | 25.0 / 75 | 1.3 |

In units of the old get-or-create, the medians meet their target of 1 : 2.5 : 3.5 : 5, but for awake calls in the last pair (2.6).
**The p99 overhead is 0.80, 0.54 and 0.62 of the old, and the CPU 0.89 to 0.94. The targets of 0.5 and 0.6 are missed.** A node now uses more of its memory budget for caches and garbage.

## Latency and failover on one machine

These figures are of `c3f3e024`, on a 32-core virtual machine that ran nothing else. Latency is above the network's minimum, except for the storms.

    docs/measure.sh quarter

The two builds ran alternately, with no failure or violation. **Calls that wake and creates are faster. The CPU for an operation has not changed.**

| Runs 1, 2, 3 | `282ff26` | `c3f3e024` |
|---|---|---|
| Worst p99 among kinds of call, ms | 23.4, 20.1, 42.2 | 16.8, 14.6, 14.3 |
| Get-or-create of an awake actor, p50 / p99 | 1.5 / 6.4, 1.4 / 4.0, 1.3 / 3.2 | 1.3 / 5.0, 1.3 / 4.4, 1.3 / 4.3 |
| Call to an awake actor | 4.3 / 13.6, 3.9 / 10.5, 3.8 / 10.0 | 3.8 / 10.5, 3.7 / 9.6, 3.7 / 9.5 |
| Call that wakes | 7.7 / 17.8, 6.8 / 13.9, 6.5 / 15.0 | 4.0 / 10.6, 4.0 / 9.8, 3.9 / 9.8 |
| Create | 13.0 / 23.4, 11.2 / 20.1, 10.7 / 42.2 | 8.7 / 16.8, 8.3 / 14.6, 8.2 / 14.3 |
| CPU an operation, µs | 180, 159, 148 | 165, 158, 155 |
| Largest node, MiB | 438, 447, 435 | 901, 914, 896 |
| Steal, s | 131, 9, 1 | 41, 8, 1 |

The rest are single runs. The storms, the failovers and the creates had no failure or violation.

| Work | Target | Measured | Steal, s | |
|---|---|---|---|---|
| `docs/measure.sh storm-calls`, new keys | Slowest 350 ms | 244, 270, 294, 271 and 288 ms | 29 | met at scale 0.25 |
| The same run, sleeping keys | 250 ms | 115, 167 and 172 ms | | met at scale 0.25 |
| `docs/measure.sh failover`, a killed host | 1.5 s | 2.37 and 2.38 s | 2,212 | **missed** |
| The same run, a frozen host | 1.5 s | 2.86 s | | **missed** |
| A killed node | 0.4 s | 0.80 s, and 1.08 s when it returned. 1.33 s for two at once. | | **missed** |
| A frozen node | 0.8 s | 1.00 s | | **missed** |
| The same workload on `b2a5841`, on a quieter machine: hosts | 1.5 s | 1.75 and 1.77 s killed, 2.09 s frozen. Each was one of only two hosts, where [trials](silent-hosts.md) add up to 0.75 s. | not read | **missed** |
| Nodes in that run | 0.4 s killed, 0.8 s frozen | 0.42 s (0.45 s for two), and 0.75 s | | frozen met, killed just **missed** |
| New keys alone, 25,000 a second | p50 8 ms | p50 15.2 ms, p99 28.4 ms, and 637 µs of CPU for each | 32 | **missed** |
| Disk writes of `berth dev`, idle for 60 s and then measured for 30 s | 1 MB/s | 0.57 by `/proc/diskstats` and 0.51 by `write_bytes`. `282ff26`: 1.18 and 11.5. | | met |

- **The failover run lost about a fifth of its CPU time to steal.** Its p99 was 285 ms before the first fault, and the generator was 332 ms late at p99. It does not show what a quiet machine would do.
  An earlier run, with 181 s of steal, was stopped at a time limit of 330 s and left no report. The complete one took 332 s.
- **`docs/measure.sh surge 0.04` was stopped after its last phase,** before the record was checked. Its log shows about 19,200 operations sent a second near the end of the surge, and 529,581 refused or failed during it.
  Another 15 failed in the next 5 s, and none in the 40 s after those. We do not have its refusal latency or its number of timeouts.
- **`docs/measure.sh peak 0.5` has not been run** on this build.

The creates ran on 15 nodes, so their figures cannot be compared with those of `rivals creates` above:

    jq '.population = 100000 | .awake = 10000 | .phases[1] = {name: "creates", duration_s: 20}
      | .phases[0] += {duration_s: 5, rates: {get_or_create: 25000}, new_share: {get_or_create: 1}, cold_share: {}, race_share: {}}' workloads/creates.json > creates.json
    bin/berth bench creates.json --scale 1

## Sockets and TypeScript

`bin/berth bench board`, on one machine: one actor, 5,000 listeners in four datacenters, 20 edits a second for 30 s. All 3 million deliveries were right.
Over the floor they took 7.0 ms at p50 and **15.2 at p99**, against a target of 50. Each edit crossed the wide area nine times, once for each gateway abroad that had listeners.

`BERTH_SOAK=1 go test ./test/e2e -run TestTldrawLatency -v`, after `make tldraw`, has 50 users of tldraw move their cursors at 30 Hz. In 18 trials on one machine, at `86d5c0d3` and `1f929195`, the median latency was 14 to 49 ms, against 10 to 20 on a bare WebSocket server.
That is **1.6 times as long in the median trial, but five miss the target of 2,** and the worst had 4.1. Every cursor arrived, and none was saved ([journal](instances.md#tldraw)).

A TypeScript counter over HTTP, at `4af677d`, with 100,000 awake actors and its one host saturated ([journal](typescript.md)):

| | Target | Host and its datacenter's nodes | With the other twelve nodes |
|---|---|---|---|
| CPU for a durable write, at 17,100 a second | 248 µs, a third of Rivet's | 214 | 241 |
| Memory for an awake actor | 14.4 KB, a fiftieth of Rivet's | 8.0 | 15.9 |

Rivet's figures are for one datacenter. The generator took another 42 µs, with HTTP written by hand. The SDK's own client then cost 775 µs a call. On Node.js it now [multiplexes its calls](typescript-frames.md), and takes 34 to 46 µs for one with 256 under way.

## Drawing the plots

    go run ./experiments/plot

## Releases 0.1.0 to 0.3.0 on one machine

The builds ran alternately on 32 cores and one disk, for 15 timed seconds with 250,000 actors. Only 0.2.0 and later copy state to a second datacenter.

| Median and range of three alternate runs, with some steal | 0.2.0, `75e64305` | 0.3.0 |
|---|---|---|
| **At 82,000 operations a second:** p99 overhead, ms | 50 (39–67) | 50 (22–63), and 19 (17–19) in three quiet runs |
| A local read; a durable write, p50, ms | 1.9; 5.2 | 2.2; 6.0 |
| CPU for an operation, µs | 223 (216–228) | 230 (211–232) |
| Disk, as a multiple of the data | 4.2 | 4.8 |
| **At 115,000:** p99 overhead, ms | 46 (46–55) | **155** (87–393) |
| A durable write, p50, ms | 7.5 | 9.7 |
| CPU for an operation, µs | 166 (165–167) | 169 (163–169) |
| Recovery from a lost datacenter, s; not alternate | 5.2 (5.2–5.3) | **16.5** (12.3–28.5) |

The difference is [what fixes of bugs cost](second-bug-round.md#what-the-fixes-cost).

| Median and range of three runs | [Baseline](baseline.md), `8bd95ad` | 0.1.0, `fd41856e` | 0.2.0 |
|---|---|---|---|
| **At 82,000 operations a second:** p99 overhead, ms | 93 (64–325) | 21 (17–50) | **20** (17–26) |
| A local read, p50, ms | not reported | 3.2 (3.2–3.8) | **1.9** (1.5–2.5) |
| A local durable write, p50, ms | not reported | 8.0 (7.6–9.6) | **5.4** (4.4–7.1) |
| A create's overhead, p50, ms | 23 (19–142) | 10 (9–13) | **10** (9–13) |
| CPU for an operation, µs | 263 (189–272) | 186 (185–203) | **228** (219–229) |
| **At 115,000:** p99 overhead, ms | not run | not run | **26** (20–54) |
| CPU for an operation, µs | not run | not run | **165** (163–168) |
| The slowest call when a node is killed, s | not run | not run | **0.38** (0.38–0.46) |
| When a host is | not run | not run | **2.3** (2.2–2.5) |
| Recovery from a lost datacenter, s | its state is lost | only from a backup | **5.2** (5.1–46) |

## The manual's figures for 0.3.0

These stood in the manual until `23b5464d`. They are of release 0.3.0 or earlier, on a quiet machine of 32 cores unless they say otherwise.

### Targets that were missed then

| Work | Target | Measured |
|---|---|---|
| At a quarter: a read, a write and a create at p50; p99 overhead | 0.6, 1.5 and 3.5; 8 ms | 1.9, 5.4 and 10; 20 ms |
| `agents.json` at a quarter | 250 µs; 25 ms | 620 to 685 µs; 26 to 70 ms |
| The slowest call when a host is killed | 1.5 s | 2.3 s |
| `berth dev`, idle | 0.2 cores | 0.63 to 0.72 |
| The survivors' p99 overhead on one machine | at most twice as high | four to eight times |
| Evacuating 2.1 million actors | 180 s, with no pause over 1 s | 180 to 185 s; 2.5 s |
| The standby copy | no more p99 overhead | 20 ms against 16 |
| A replicated kind's write, with 1,000 callers | 15 ms over its round trip at p99 | 14 to 17 ms |
| Cancelling a TypeScript task | 25 ms at p99 | 18 to 23 ms, but 33 and 41 in the two runs of six with most steal |
| Growth: a node's 6,000 idle hosts | half a core | 0.55 |
| Others' p99 overhead while a datacenter is added | at most twice as high | 29 times, on three shared cores |

### A lost datacenter

    docs/measure.sh region-loss
    docs/measure.sh evacuate

The loss ran three times, on two builds, at a quarter of the peak, with its 10 million actors, and with the nodes' folders in memory (`TMPDIR=/dev/shm`). On one virtual disk, which it keeps nearly saturated, one run had later stalls that made the second figure 79 s and the third 21 ([journal](callers-first-after-a-loss.md#figures)). The evacuation ran once.

| | Target | Measured |
|---|---|---|
| The first answer of an actor that fails over | 5 s | 3.5 to 3.8 s |
| 99.9% of their calls prompt | 5 s | 4.2 to 4.3 s |
| The same for all other actors, from the declaration | 10 s | 6.1 to 8.0 s |
| Replicated writes lost; survivors' calls that failed | none | None. Of the writes that do not wait for the standby, 250 to 280 are lost |
| The survivors' p99 overhead: before; failing over; once declared | twice | 17 to 24; 38 to 67; 45 to 73 ms |
| Evacuating 100,000 awake and 2 million sleeping actors | no failed call | None |

Those builds adopted each actor by itself. With the takeover and a million actors, the third figure was 3.3 and 4.8 s in two runs. Where the lost datacenter's users reconnect it is 6.6 to 7.1 s, with 500,000 actors awake. No call fails then, but the survivors' p99 rises six to ten times ([journal](an-heirs-pace.md)).

Survivors that are short of cores serve their own actors first, so recovery takes longer. These are three runs each of a build before release 0.3.0, on seven cores of a busy machine, with the nodes' folders in memory ([journal](recovering-with-no-room.md)).

    experiments/loss.sh bin/berth 0.06

| With the survivors' cores 90% busy | Target | Measured |
|---|---|---|
| Calls to their own actors that failed | none | None |
| Their p99 overhead: before; failing over; once declared | twice | 36 to 42; 305 to 581; 345 to 470 ms |
| Other operations that failed once declared, of 424,000 | | 4,722 to 7,380, nearly all within 20 s |
| 99.9% of calls prompt, for kinds that fail over | 10 s | 7.6 to 50 s, with the declaration at 30 s |

Among [3 million idle keys](../experiments/README.md), a declaration took the worst survivor's p99 for local writes from 2.3 to 3.3 ms up to 4.1 to 5.4: 1.3, 1.3 and 2.3 times as high. The target is twice, with 10 million.

### The copy

    bin/berth bench workloads/peak.json --scale 0.25 --standby on     # and off; with 150,000 actors, and 12 s timed
    go run ./experiments/replicated .berth/cluster.json
    BERTH_SOAK=1 go test ./test/e2e -v -clusters 1 -run TestHowLongRecoveryTakes

| Three runs each ([journal](cost-of-the-standby.md)) | Target | Measured |
|---|---|---|
| Lag at a quarter of the peak, p99 | 1 s | 0.4 s |
| CPU for an operation, against copying off | 10% more | Not settled: 2% in the one quiet pair of runs, and 14% between medians |
| A `replicated` write, p99 over the round trip to the standby | 15 ms | 5 to 6 ms with 4 callers, 9 with 200, and 12 to 14 with 1,000 |
| After `declare-lost`, with 100,000 actors all called: the slowest call; all recovered | 2 s; 15 s | 0.7 s; 8.6 to 8.8 s. [Under heavy steal,](recovering-with-no-room.md#on-32-cores) 5.5 s; 12.5 s |

### Agents and tldraw

    experiments/agents/measure.sh -agents 1000 -language go     # and typescript

1,000 agents each send 50 tokens a second to a reader in another datacenter. These are [three runs in Go](task-output.md#a-thousand-agents), and [six in TypeScript](typescript-host.md#a-hosts-first-cancel), of which the two with most steal are in parentheses. Every token came, in order.

| | Target | Go | TypeScript |
|---|---|---|---|
| A token's p99 overhead | 25 ms | 16 to 20 | 14 to 21 (22, 26) |
| A call to such an actor | 25 ms | 15 to 19 | 12 to 21 (22, 26) |
| A cancel | 25 ms | 13 to 15 | 18 to 23 (41, 33) |
| The last task to resume after its host is killed | 3 s | 1.3 to 1.6 | 1.4 to 2.2 (2.2, 2.2) |

    make tldraw && BERTH_SOAK=1 go test ./test/e2e -run TestTldrawLatency -v

With 50 users of tldraw who move their cursors at 30 Hz, the median latency is 18 to 21 ms. That is 1.4 to 1.6 times a bare WebSocket server's, against a target of 2, in three short runs on a busy machine ([journal](typescript-host.md#tldraw)). A cursor writes once in 1,000 moves.

### Waking ten gibibytes

    BERTH_SOAK=1 go test ./test/e2e -v -count=3 -timeout 0 -run TestTimeHugeWakes -huge-mib 10240 -huge-dir /var/tmp/huge -wake-rounds 40

These are calls over HTTP to [a lazy kind](../docs/large-state.md) on one node, whose files fit in memory, while its host serves 1,000 other actors unevenly. Each is the worst of three runs of 40 wakes ([journal](ten-gibibytes.md)). The target is 10 / 50 ms.

| p50 / p99, ms | Go | TypeScript |
|---|---|---|
| Wake 1 MiB, and read a key | 1.6 / 3.2 | 2.5 / 7.1 |
| The same at 10 GiB | 1.9 / 5.4 | 3.0 / 6.4 |
| Wake a database of 1 MiB, and read a row | 3.2 / 4.7 | 5.0 / 16 |
| The same at 10 GiB | 5.4 / 11 | 7.1 / 13 |

A kind that is not lazy takes 150 ms to wake 50 MB in Go, and 272 in TypeScript. A move of 1 GiB under writes pauses its actor for 0.26 s. On a busy machine, 10 GiB take about three minutes to move, back up or restore.

### Queries

    go test ./test/e2e -run TestTimeSQL -v -wake-mb 1,500 -wake-rounds 50

These are calls over HTTP to an awake [database](../docs/sql.md) of 500 MB with rows of 1 KB, on three nodes. Each is the worst of three runs on eight cores.

| p50 / p99, ms | Go | TypeScript |
|---|---|---|
| Read any row | 2.0 / 3.6 | 3.9 / 11 |
| Insert a row | 2.1 / 3.3 | 3.0 / 7.2 |
| Write a key, for comparison | 1.7 / 2.5 | 2.6 / 6.7 |

### Growth

[experiments/growth.sh](../experiments/README.md) makes most of these. They are single runs ([adding a datacenter](adding-a-datacenter.md#timed), [large meshes](large-meshes.md)).

| | Target | Measured |
|---|---|---|
| CPU for an operation in nine datacenters, against five | 25% more | 23% |
| With 120 shards, against 12 | 5% more | 5 to 12% ([journal](enough-shards.md)) |
| A create in a datacenter that does not vote, over its round trip to a voter | 10 ms | 3 ms |
| Adding a datacenter to 10 million bindings | 3 minutes under load | 38 s with no load |
| The largest cluster | 360 nodes | 96 have served. 360 do not start on one machine |
