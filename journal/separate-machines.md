# One command on every machine
<!-- topic: Speed -->

[How to use it](../docs/benchmarks-on-machines.md).

## The problem

Runs on separate machines needed scripts that were not in the repository. Generators were given a fixed `--start-at`, which spoiled three runs when setup took longer than guessed.
Their records were merged by hand with a guessed `--skew`. With clocks 83 ms apart and `--skew 30ms`, the checker reported 82 lost edits that were not real.
Faults came from outside, at times that only roughly matched what the checker was told.

## The design

Every machine runs `berth bench machine`, and works out its own part from a shared layout and the workload. One of them also serves barriers and its clock, and collects the records.
It gives no orders, so there is no way to run a command on another machine. `--start-at`, `--origins`, `--share`, `--part`, `--run` and `berth bench merge` are gone.
With them went the ability to point several generators at a cluster that is already running.

Victims of faults are drawn from the workload alone, so all machines agree on them. Only one machine records each fault for the checker, because two records would excuse more.

## Clocks

| Option | Why not |
|---|---|
| Measure each offset once, before time 0 | Machines [have drifted by 2 ms a minute](real-faults.md), which is 60 ms in a long run. |
| Correct the record afterwards | Latencies run from due times, which were on the uncorrected clock. The record would need two times for each event. |
| Take half of the round trip as the uncertainty | That needs no assumption, but it is 75 ms for the farthest datacenter, so the checker could order little. |
| **Follow the coordinator's clock all the time** | Chosen. |

Each machine reads the coordinator's clock up to five times a second. It keeps the reading with the least uncertainty, which grows by 100 parts in a million as a reading ages.
After time 0 its correction changes by at most 0.05%, so no latency changes by more. The uncertainty is half of what a round trip differs from the planned one, plus 2 ms.
The checker is given the sum of the two largest. On 30 machines in five sites, one of whose wall clocks was set 3 s ahead, that was 6.4 to 7.1 ms, and there was no violation in three runs.

**We missed one race.** In a loop of runs, a machine that had handed in its record started the next run, and reached the coordinator of the last one, which was still checking.
With the same certificates it would have followed the wrong clock. The coordinator now accepts only one process from each machine.

## Space amplification

The numerator is the allocated blocks of every node's folder, read once a second from time 0 and added up for each second.
The denominator comes from the record, so a change in how Berth stores things cannot move it. It counts each live actor's binding (its names, ID and home: 48 bytes) on 15 replicas,
and on three replicas the state of each live actor that was seeded or written. Receipts and tombstones count as overhead.

Setup used to seed as many cold actors in every datacenter as the busiest one needed. That state was never touched, so counting it would have flattered the figure,
and leaving it out would have inflated it. Setup now seeds only what the run touches.

## Can the generator carry agents.json?

These are single runs on an 8-core virtual machine, at the rates and payload sizes of scale 0.25 (28,000 operations a second), with few writes so that the cluster kept up.

| The generator's threads | CPU, µs an operation | Sent late at p99, ms |
|---|---|---|
| 2 | 32 | 3.2 |
| 3 | 40 | 2.0 |

It chose its threads by the median payload, which is a third of the mean here. It now goes by the mean, and takes three.
On a machine with five runnable threads for each core it fell 10 s behind, which the report shows as its lateness.

Judging a synthetic record of `agents-long.json` at scale 0.1 (20.5 million operations) took 2.2 GB, and 25 s of one core besides the parallel check.
So scale 1 should need 22 GB and about five minutes. That run has not been made, but [one at scale 0.6](heavy-writes-on-machines.md) has.

The test actor was left as it is. It reads and rewrites only the chunks that a payload covers, and its checksums are what lets every answer be checked.
