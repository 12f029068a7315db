# Heavy writes on separate machines
<!-- topic: Speed -->

[The summary](past-performance.md#heavy-writes-on-separate-machines) compares these runs with their targets. Every figure is from a single run on virtual machines in five sites, with TLS, fsync and a memory budget of 4 GiB for each node.
Their traffic goes through tunnels that use the machines' own cores, and their speed varies: a bare copy between two of them ran at 136 to 246 MB/s.
Runs of `c106862` and `2ceda6e` are in [the results](results/manual/machines-heavy-writes.jsonl). "Earlier" runs are of builds from `ba6a7da` to `2e57355`, and their report files were not kept.

## Thirty minutes

`agents-long.json` ran unchanged at scale 0.6 on `c106862`, with 20 nodes of 4 cores and 10 machines of 8 cores for 2,000 hosts and the generators.
The scale was chosen so that live data fills about a quarter of a 24 GB disk. The busiest machine received 72 MB/s.
Two of the 30 machines were replaced before the run, because one copied at only 46 to 63 MB/s and the other had a third of the others' CPU speed.

None of the 121.6 million timed operations failed, at 67,542 a second and 501 µs each. [The figures by minute](past-performance.md#heavy-writes-on-separate-machines) show that space amplification and compaction debt were level.

- **Median latency was level, but p99 was not quite.** It was 142 to 190 ms in minutes 1 to 14, 171 to 250 in minutes 15 to 28, and 498 and 458 in the last two.
  In minute 29 a node of `us-east` judged its disk slow, at 11 ms a sync, and handed its shards over for 22 s. We did not find the cause of the step at minute 15, or of the last minute.
  The nodes of `us-east` were 70 to 80% busy in one sample, so little slack was left.
- **Memory crept up by 6% over the last 20 minutes,** from 2,413 to 2,567 MiB. The workload keeps creating actors, so live data grew too.
- Twice a node of `us-west` let the leases of some hosts lapse. The first time, calls there took up to 3.2 s. No call failed, and we do not know what stalled.
- **6,020 of the final sweep's 7.5 million reads failed,** so the checker found no violation but could not verify those keys. The nodes logged them as timeouts. See the next section.

An earlier run of `agents.json` for 4 minutes, at the same scale, carried 67,600 operations a second with no failure. Its p99 overhead was 118 ms, an operation cost 471 µs, space amplification was 2.10, and no node exceeded 1.8 GiB.

## Too many wakes timed out instead of being refused

The sweep reads every written actor as fast as it is answered, and nearly all are asleep. Its reads also timed out in both runs of `catch-up.json` on nodes of 2 cores, after every node was ready again.
To separate that from the faults, we offered those three nodes about 10,000 reads a second of sleeping actors, for 25 s, with no fault:

    jq '.faults=[] | .awake=40000 | .phases=[
      (.phases[0] + {duration_s: 5, rates: {call: 1000}, cold_share: {call: 0}}),
      {name: "cold", duration_s: 25, rates: {call: 18000}, cold_share: {call: 1}, write_share: 0},
      {name: "after", duration_s: 15, rates: {call: 1000}, cold_share: {call: 0}}]' workloads/catch-up.json > cold.json   # run at scale 0.75

They answered 6,900 a second and refused 49,679, but **8,670 admitted calls timed out**, and answers took 8.9 s at p99. The same machines had 28 timeouts in 40 s of an overload of writes.

### The cause

A leader took up to 256 frames in a turn, and measured and reported its backlog only between turns. A wake reads its state inside the turn, so at 0.6 ms a read or more, a turn lasted over 150 ms.
The gauge of the inbox forgets after that long, and so does a gateway. **The further behind a leader was, the more surely its backlog read 0.** It was waiting for the disk and not for a processor, so no other signal rose.
Asks that had waited 750 ms were dropped and repeated until their calls timed out. Those machines' shards each answered about 570 wakes a second, which fits, but we did not time their reads.

A turn now has as many frames as lately took 25 ms, from 8 to 256 (`shard/turn.go`). Letting the gauge and the reports last longer was rejected: a stall would look like overload, and commits would still be heard only between long turns.

Our first guess was that the wait for a state was missing from the signal. That was true only of states over one page of 64 KiB. A host loads two of those at a time for each shard, and the rest wait in a line there, which counts as time at the actor.
Adding the home's own queue of pages to its backlog still left 697 timeouts, because that queue is never longer than the hosts' windows. A wait reported in replies would be hidden by any quick reply, since a valve goes by the least.
So the home, which sees the line in how late the host asks for each second page, treats a host as full once that has stood for 2 s (`shard/home/loadline.go`). Those refusals come after a trip to the leader, and are not quick.

These are single runs on one machine, at load averages of 25 to 220 from other cores. Its disk is too fast to cause timeouts, so the last four rows use builds that sleep before each read of a page of state.

| Cold reads offered to `eu-west` | Build | Answered a second | Refused | Timed out | p99 of answers, s |
|---|---|---|---|---|---|
| 12,500 a second, on 2 cores, with the page cache dropped three times a second | Before | 10,400 | 0 | 0 | 4.7 |
| 12,500 a second, with three nodes on one core | Before [reserved wakes](waking.md) | 7,200 | 44,007 | 0 | 3.2 |
| | Before, two runs | 8,200; 7,700 | 39,317; 41,734 | 0 | 1.8; 3.3 |
| | Turns bounded by time | 8,100 | 41,827 | 0 | 2.1 |
| 7,700 a second, at 2 ms a read | Before | 5,000 | 0 | 10,262 | 9.5 in the worst second |
| | **Now** | 5,000 | 39,126 | 0 | 2.0, and 0.3 after the onset |
| 910 a second with two pages each, at 12 ms a read | Turns bounded by time | 410 | 5,101 | 2,093 | 9.5 |
| | **Now** | 470 | 7,697 | 0 | 5.5 |

So reserved wakes refuse no more under a shortage of CPU than the build before them. None of this has been run again on separate machines, and we only infer that the sweep's timeouts had the same cause.

## Overload

Earlier runs of `surge.json` by the Go client, before the later fixes to [admission control](admission-control.md). They have not been repeated.

| Offered | Answered a second | Refusals at p99 | Timeouts | Normal again |
|---|---|---|---|---|
| About 1.75 times a capacity of 37,000 a second (scale 0.15) | 31,900, at a p99 of 3.9 s | 3.9 ms | 37: 5 at one node, 32 at another | within 5 s |
| Over 10 times capacity (scale 0.35, nodes of 1 core) | 10,500 | 215 ms, with the generator itself 143 ms late | 3 | within 5 s |

In the first, the other datacenters' latency did not change. No node exceeded 2.8 GiB in any earlier run.

[Catching up](catching-up.md#on-separate-machines) and [slow nodes](slow-nodes.md#on-separate-machines) have their runs on their own pages.
