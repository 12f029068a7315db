# One thread, the whole way
<!-- topic: Speed -->

## The problem

After [the shared poller](batching.md), a node at a quarter of the peak still used a core for 5,500 operations a second, and a commit took 6 ms on a disk that syncs in 0.4.
Go's own profiles had looked flat. `perf` and `pidstat -t -w` showed what they hide:

- A node switched threads 9,000 times a second. The switch itself was 17% of its samples, waking another core 7%, and the Go scheduler's search for work most of 16%.
- Its threads spent as long waiting for a core as running, on a machine with cores to spare.

A write went from the poller to a leader, the store, the log's writer, the store, the leader and the poller. Each was a goroutine, so each step woke a thread.

## What was built

`internal/base/loop`. Sockets, leaders, the store, handlers and the log's write are *tasks*, and a worker runs all that are due, in stages, before it sleeps.
The log is cut last, so a leader's entries share a sync with those that it takes as a follower.

Two things can block: a user's handler and the sync. Handing them to another goroutine would bring the wake-ups back. So the worker runs them itself, and a
second one is already asleep on the next beat. If the first is back in time, the second need do nothing.

The runtime made that harder than it sounds. These come from reading its source, and were not each tried:

- While a thread that the network poller woke is running, nobody is polling. So the spare cannot sleep in the runtime, and sleeps in `epoll_wait`.
- A goroutine that keeps its processor for 10 ms in a system call has it taken away, and the monitor thread then wakes about sixty times. So sleepers yield every 8 ms.
- Sleepers hold processors. With fewer than four, or with little to do, there is no spare, and a goroutine is started when one is needed.

## The numbers

`peak.json` at scale 0.25, cut to 500,000 actors and 25 timed seconds, on a quiet 32-core machine. **Each row is one run.** Steal is in cores, on average.

| | The number, ms | µs an operation | Commit, mean ms | Steal |
|---|---|---|---|---|
| Before (bb95dbc) | 66 | 237 | | 0.97 |
| Loop, beat of 500 µs | 35 | 218 | 3.0 | 0.46 |
| 250 µs | 42 | 240 | 2.8 | 0.11 |
| 1 ms | 29 | 190 | 3.1 | 0.05 |
| 500 µs, no spare | 32 | 226 | 2.9 | 0.15 |
| 500 µs, eight processors a process | 30 | 225 | 2.8 | 0.04 |
| 500 µs, `GOGC=400` | 28 | 216 | 2.7 | 0.04 |
| 500 µs, disks in memory | 18 | 192 | 1.5 | 0.12 |

The first row had the most steal; with little, that build gave 37 to 44 ms on a longer run. Then with [fewer round trips to hosts](host-round-trips.md),
[buffers in front of Pebble](state-engine.md), [cheaper creates](create-cost.md), twelve shards and a lighter generator:

| Beat; batches in flight for a shard | The number, ms | µs an operation | Steal |
|---|---|---|---|
| 500 µs; 2 | 39 | 196 | 2.86 |
| 500 µs; 4 | 16 | 189 | 0.10 |
| **1 ms; 2** | **19** | **151** | 0.04 |
| 1 ms; 4 | 20 | 155 | 0.07 |
| 1 ms; 1 | 61 | 160 | 4.47 |
| 1 ms; 3, and six processors a process | 22 | 159 | 0.55 |

The beat is 1 ms. It costs about 3 ms of the number and saves a fifth of the CPU, and under 25 ms it is CPU that counts.
Both bad rows had heavy steal, so they say nothing of their settings. They do say that a host which takes three cores from the machine doubles the number.

## Callers who wait

A beat suits work that arrives at its own rate. Sixteen callers who each wait for their answer would be held to sixteen calls every two beats, and be busy enough to keep the beat on.
Nothing in a frame tells the two apart. So a busy loop tries the other pace for 50 ms every two seconds, and drops the beat if a third more arrives without it (`tempo.go`).
[trade-offs.md](trade-offs.md) compares that with a fixed beat, and with none.

## Wrong guesses, and what a review found

- **I expected a third of the CPU, and the loop alone saved 8% at the same beat.** Switches fell only to 5,700 a second: a sync is two of them, and each beat one.
  What it did buy was half the commit's wait, and with that a longer beat became affordable.
- `O_DIRECT` and Linux's asynchronous I/O looked promising for the log. With fifteen writers of 8 KB on one disk, a sync took 0.71 ms buffered, 0.56 direct and 0.64 asynchronous,
  for about the same CPU; paced to one a millisecond, 0.41, 0.41 and 0.36. The log was left as it is.
- Stages in strict order let a backlog starve sockets and the log, and a hung disk could take every worker. A pass is now cut after 10 ms, and a node's tick calls for help.
- Tests under `testing/synctest` hung, since the loop's workers outlive any bubble. The store now takes its tasks from its configuration.

## Next

Sockets are now a node's largest cost, at 18% for the system calls alone, and the log's sync the next, at 14%. Raft's own work for each batch is about a tenth.
One Raft entry for all the shards that a node leads is still untried.
