# How `berth bench` measures
<!-- topic: Speed -->

    go run ./cmd/berth bench workloads/peak.json --scale 0.01 --json peak.json

Later versions are compared with earlier ones by this tool, so its rules are written down here.

## Figures come from the record

The floor of an operation depends on what happened to it, and sometimes on what happened to others: a
get-or-create has a floor of 0 unless it raced with the creation of its actor. A generator that fills
histograms as answers arrive cannot know that once there are several generators. Each would take its own
first sight of an ID for a creation, and grant itself 75 ms or more.

So nothing is measured while the load runs. The generator keeps the record that the checkers need anyway.
Afterwards the report draws the schedule again, finds each operation's record by its number, and fills HDR
histograms. One generator and many go through the same code, and a part is only a record and a few counts.
A record that lacks an operation which cannot have been skipped gets no report.

The price is memory: 72 bytes an operation (it began as 64), which comes to 4.7 GB for `peak.json` at scale 1, and a pointer
more for each while the report is made. The schedule itself is never held.

## Floors

| Operation | Floor |
|---|---|
| call, by key or ID | the round trip to the datacenter that the actor itself names in its reply |
| get-or-create, routine lookup | 0 |
| authoritative lookup | the origin's create floor, though a home that answers by itself needs less; a wait under the floor counts as 0 |
| get-or-create or call by key that created its actor, or raced with that | the origin's create floor, or the call's round trip if that is longer; never their sum |
| destroy, reschedule, move, `stale_actor` | 0: the design names none, so the whole wait is shown |

- An operation created or raced if its actor was born in the run, and it fell due before any caller anywhere had
  been told that actor's ID. That covers a key that was destroyed and made anew. The `created` flag of an answer is not
  used: the system would be naming its own floor.
- One that falls due a moment later has a floor of 0, even in a datacenter that light has not yet reached. Storms show
  this: in a trial whose slowest get-or-create took 192 ms, their p99 over the floor was 86 ms. `storm_slowest_ms` is the whole wait.
- Floors are those of the manifest. A `latency` fault does not raise them. A call that had to follow a move gets only the trip to where it ran.
- A wait runs from the due time, so it includes the generator's lateness, which the report also shows apart.
- A failure, excused or not, ranks after every answer, and so does an answer 10 s late. A percentile that falls on one is 10000 in the JSON.
- The number is the worst p99 of six groups, {`call`, `get_or_create`} by {awake, cold, new}, each pooled over all timed phases and origins.
  A key's class is how it was drawn: a slot's actor that has dozed off still counts as awake.
- `ops_per_s` and `cpu_us_per_op` count only operations that did not fail. The timeline leaves storms out, to show what they do to other keys.

## Where workloads/README.md leaves a choice

- Cold keys are drawn without repeats, and a run that would use them up is refused. Setup creates the ones that
  the run will wake first, so they are the least likely to be in a cache. Names are scrambled, so they are not neighbours on disk.
- Setup gives each actor its state and has it sleep at once. Its last step wakes the slots.
- A storm's keys take no slot, and are not raced for.
- State is held in 512-byte chunks. A payload larger than the state is cut, so that the state keeps its size. Payloads do not compress.
- The counter's entry holds a digest of the chunks. The sweep's call recomputes it, which finds a write that survived only in part.
  That call does not create. The sweep starts early only after a run with one generator, no fault and no failure.
- The copy for a `rollback` freezes its node for a moment. The checkers are told of that as a pause.
- A fault that could not be applied fails the run.
- `--http` retries by the Go client's plan. HTTP does not say how long a key has had its actor, so an unpinned call
  whose connection broke cannot safely be repeated, and fails. The record shows that as `stale_actor`, though no node said so and the actor may be alive.
- `--http` chooses nodes as a load balancer would: it leaves one that fails two checks of `/readyz`, a second apart.

## Several generators

`berth bench machine` runs them: see [One command on every machine](separate-machines.md).

Each draws the whole schedule and sends its own part. Shares go by key, so what an origin last saw of a key is known to one
process. A generator sets up the keys homed in its origins, and looks up the other IDs that it will need. It does not hear
of IDs that others see later, so it skips a few more operations by ID than a single generator would.

CPU is read from `/proc` for processes on the same machine, and else from `/metrics`. If a manifest given with `--cluster` has no controls, someone else must apply the faults at the workload's times.

## What the generator costs

On a busy 32-core machine:

| | |
|---|---|
| Drawing an operation at scale 1 (`go test -bench . ./internal/ops/bench/workload`) | 0.42 to 0.51 µs; over half of it is the lookups in the Zipf table and the slots |
| Drawing, building, checking and recording it, with a stand-in for the client (`go test -bench . -cpu 1 ./internal/ops/bench`) | 2.8 µs |
| The whole process, client and TLS included, at 32,000 local reads a second | 58 µs; late by 1.4 ms at p99 |

The standard library's Zipf generator needs an exponent above 1 and the workloads use 0.7, so ranks come from an alias table.

## Making it lighter and more punctual

On one machine the generator's lateness counts against Berth, and its CPU crowds the servers. In a profile beside a real cluster, a third of it was Go's scheduler
looking for work, a fifth was system calls, and checking and recording were small. To see it alone at a quarter of the peak (82,000 operations a second, none a write),
we pointed it at a throwaway server that answers at once, over TLS. These are single runs of 5 s on a busy 32-core machine; each row adds to the one above.

| | CPU, µs an operation | Sent late, p50 | p99 | Whole wait, p99 |
|---|---|---|---|---|
| As it was: a sender for each origin, 32 threads | 38 | 0.09 ms | 3.0 | 7.7 |
| One sender, on a timerfd, waking at most every 500 µs | 34 | 0.52 | 5.5 | 10.5 |
| Two threads | 19 | 0.47 | 3.0 | 7.7 |
| Short turns on the CPU | 20 | 0.44 | 2.0 | 7.1 |
| No garbage collection | 21 | 0.46 | 1.2 | 4.5 |
| Three threads, a collection every 512 MB, waking every 250 µs | 26 | 0.24 | 0.7 | 3.1 |

- We expected the gain from the beat. It came from the threads: the old generator also took 18 µs on two. With no beat the last row cost 28 µs, and with 500 µs, 23.
- One thread was cheapest (12 µs) and could not keep up: 27 ms at p99. So the generator estimates its cores from the workload, and takes one more. `GOMAXPROCS` overrides that.
- Since Linux 6.12 a thread may ask for shorter turns, and is then run sooner after it wakes. That needs no privilege and takes no larger share. The cluster's processes do not get them.
- A small heap is collected several times a second, and a large one is allowed to double. The generator now collects after every 256 MB of garbage, whatever is live.
  So the record of `long.json` at scale 0.25 should take 9.5 GB and not twice that, and 1.2 GB more for the report. That run has not been made.
- The client's writer allocated a buffer for every write, and now keeps one. What remains is flat: a fifth is writing to sockets.
- The whole wait includes the stand-in's own delays, so it only bounds how late an answer is seen.
- Few threads have a price. With over 100 threads waiting for 18 cores, each gets a sliver, and the generator ran up to 240 ms late. The report shows lateness for each class, so such a run is plain to see.

## Setup

Ten million creates took 337 s. Against the stand-in the generator makes 70,000 a second on two threads, so its CPU was not the limit. Its window can be: 512 creates at a time from
`ap-northeast`, at 150 ms each, hold the world to 17,000 a second, and 2,048 to 68,000 before any queueing. The default now follows the population, up to 8,192. Then the servers are the limit. The gain was not measured at that size.

Before its last step, setup now waits until each node has been seen with no flush or compaction running, for a minute at most. The report says for how long.

## Drift

For each whole timed minute the report has the number, and the most that any process holds: memory, disk, and Pebble's estimate of its compaction debt. They are read every second.
