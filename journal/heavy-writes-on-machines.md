# Heavy writes on separate machines

[The summary](../docs/performance.md#heavy-writes-on-separate-machines) compares these runs with their targets. Every figure is from a single run on virtual machines in five sites, with TLS, fsync and a memory budget of 4 GiB for each node.
Their traffic goes through tunnels that use the machines' own cores, and their speed varies: a bare copy between two of them ran at 136 to 246 MB/s.
Runs of `c106862` and `2ceda6e` are in [the results](../docs/results/machines-heavy-writes.jsonl). "Earlier" runs are of builds from `ba6a7da` to `2e57355`, and their report files were not kept.

## Thirty minutes

`agents-long.json` ran unchanged at scale 0.6 on `c106862`, with 20 nodes of 4 cores and 10 machines of 8 cores for 2,000 hosts and the generators.
The scale was chosen so that live data fills about a quarter of a 24 GB disk. The busiest machine received 72 MB/s.
Two of the 30 machines were replaced before the run, because one copied at only 46 to 63 MB/s and the other had a third of the others' CPU speed.

None of the 121.6 million timed operations failed, at 67,542 a second and 501 µs each. [The figures by minute](../docs/performance.md#heavy-writes-on-separate-machines) show that space amplification and compaction debt were level.

- **Median latency was level, but p99 was not quite.** It was 142 to 190 ms in minutes 1 to 14, 171 to 250 in minutes 15 to 28, and 498 and 458 in the last two.
  In minute 29 a node of `us-east` judged its disk slow, at 11 ms a sync, and handed its shards over for 22 s. We did not find the cause of the step at minute 15, or of the last minute.
  The nodes of `us-east` were 70 to 80% busy in one sample, so little slack was left.
- **Memory crept up by 6% over the last 20 minutes,** from 2,413 to 2,567 MiB. The workload keeps creating actors, so live data grew too.
- Twice a node of `us-west` let the leases of some hosts lapse. The first time, calls there took up to 3.2 s. No call failed, and we do not know what stalled.
- **6,020 of the final sweep's 7.5 million reads failed,** so the checker found no violation but could not verify those keys. The nodes logged them as timeouts. See the next section.

An earlier run of `agents.json` for 4 minutes, at the same scale, carried 67,600 operations a second with no failure. Its p99 overhead was 118 ms, an operation cost 471 µs, space amplification was 2.10, and no node exceeded 1.8 GiB.

## Too many wakes time out instead of being refused

The sweep reads every written actor as fast as it is answered, and nearly all are asleep. Its reads also timed out in both runs of `catch-up.json` on nodes of 2 cores, after every node was ready again.
To separate that from the faults, we offered those three nodes about 10,000 reads a second of sleeping actors, for 25 s, with no fault:

    jq '.faults=[] | .awake=40000 | .phases=[
      (.phases[0] + {duration_s: 5, rates: {call: 1000}, cold_share: {call: 0}}),
      {name: "cold", duration_s: 25, rates: {call: 18000}, cold_share: {call: 1}, write_share: 0},
      {name: "after", duration_s: 15, rates: {call: 1000}, cold_share: {call: 0}}]' workloads/catch-up.json > cold.json   # run at scale 0.75

They answered 6,900 a second and refused 49,679, but **8,670 admitted calls timed out**, and answers took 8.9 s at p99. The same machines had 28 timeouts in 40 s of an overload of writes.
Our inference, not yet proven, is that the time for which a wake waits for its state is missing from [the admission signal](../docs/architecture.md#overload).

## Overload

Earlier runs of `surge.json` by the Go client, before the later fixes to [admission control](admission-control.md). They have not been repeated.

| Offered | Answered a second | Refusals at p99 | Timeouts | Normal again |
|---|---|---|---|---|
| About 1.75 times a capacity of 37,000 a second (scale 0.15) | 31,900, at a p99 of 3.9 s | 3.9 ms | 37: 5 at one node, 32 at another | within 5 s |
| Over 10 times capacity (scale 0.35, nodes of 1 core) | 10,500 | 215 ms, with the generator itself 143 ms late | 3 | within 5 s |

In the first, the other datacenters' latency did not change. No node exceeded 2.8 GiB in any earlier run.

[Catching up](catching-up.md#on-separate-machines) and [slow nodes](slow-nodes.md#on-separate-machines) have their runs on their own pages.
