# Checking a large record, and a setup that survives a failover
<!-- topic: Speed -->

    go test ./internal/ops/bench/report -run XXX -bench LargeRecord -benchtime 1x -workload $PWD/workloads/cutoff.json -scale 0.1 -report /tmp/report.json

## The problem

After a run on 35 machines, one machine of 8 cores took six minutes to report on 100 million operations, while 34 stood idle.

The first guess was that the checker was slow, and should be spread over the machines by key. **That was wrong.** The checker already used every core, and took a fifth of the work.
`BenchmarkLargeRecord` makes up a record, with a twentieth of its operations refused, a cut, and some wrong answers. For 10.5 million operations, on a shared machine:

| Step | CPU, s | Threads |
|---|---|---|
| Adding each operation to about 15 histograms, which miss the cache | 9.7 | one |
| Drawing the schedule again | 4.7 | one |
| Finding each operation's record and floor | 3.6 | one |
| Indexing the record, and the other passes over it | about 5 | one |
| Counting lost writes | 2.4 | one |
| The checker, of which 4.5 s were sorting | 12.1 | all |
| Decoding the other machines' records | 3.3 | one for each machine |

So the report took 30 s, and all but 2 s of that was one thread working out figures.

## What was done

| Change | What it takes off the longest thread, s |
|---|---|
| Each group of tallies has a goroutine, and all read the same small batches in order (`walk.go`). Records are fetched and judged once, a batch at a time. | about 13 |
| The generator that reports keeps the schedule from its rehearsal, in 24 bytes an operation (`workload.Outline`). | 4.7 |
| The checker and the count of lost writes run beside the figures. The count takes one bucket at a time, so it needs no table of all calls. | about 4 |
| The checker sorts plain numbers by key, and then each key's operations by time. | none, but 2 s of CPU |

Those are from the two profiles, and were not timed one by one. Together they took the report from 30.4 to 7.6 s, on the same 8 cores of a busy machine, in one run each.

At full size, 105 million operations with 840,000 violations, the report took about 320 s of CPU, or 40 s for each of 8 cores. Its longest chain is about 55 s: the index, the slowest reader, and the space.
That run had the idle priority on a machine with four times more work than cores, so its wall time of 206 s says little.
**On the 35 machines it then took 74.5 s,** for 108 million operations with 548,000 violations, after 19 s in which the records were handed in. That is one run, on other machines than the six minutes.

Two designs were not built:

- **Spreading the work over the machines.** Each would need every record of its keys, so the whole record would cross the wide area as it does now, and every figure would need a form that merges. That is worth doing when the record no longer fits one machine, at about 200 million operations in 32 GB.
- **Splitting the schedule by time.** The timeline, the minutes and the recovery depend on order. A reader for each leaves their code as it was.

**No rule of the checker changed.** The old and the new build wrote the same report, byte for byte, for made-up records of the brief's faults (43,112 violations of 13 kinds) and of a lost region (207 of 20 kinds).
The three mutants whose tests expect a verdict of this checker are still caught.

## A failover during setup

Setup moved back the actors that had failed over, but only once, and then woke the slots. A failover after that left actors away from home at time 0, which the check reports as violations.
One that a call of setup's met ended the run with "the run's name has been used before".

A call of setup's may now find an actor away from home, if its kind fails over. After waking the slots, the machines ask each other whether any has met such an actor, or has a node that saw a failover in or just before that round. If so they all do it again, up to five times.
Nothing is excused: the checker still takes every actor to be at home at time 0, an actor of another kind that is away still ends the run, and so does a failover that no stall explains. The report notes each failover, now also those after time 0.

With one home frozen for 8 s as the waking began, the old build stopped with that message. The new one moved 6,442 actors back, and had no violation. Each was run once, on five processes that stood for machines.
`TestSetupLeavesEveryActorAtHomeWheneverItFailsOver` puts the failover before each of setup's calls in turn.

## Setup is no faster

Forty million creates in 8 minutes are 5,600 a second for each generator, which has 2,730 under way and could send three times as many. The nodes set the pace, since fifteen replicas store each binding.
Creating keys in the order of their names might spare them compactions. It was not tried: it would leave tidier disks at time 0 than users' traffic does, and so make the run easier.
