# Waking less often
<!-- topic: Speed -->

## The problem

At a quarter of Tidewell's peak the baseline spent 275 µs of CPU on an operation, and at a tenth 609 µs: two and a half times the load cost 13% more CPU
in all. So the cost was in wake-ups and batches, not in operations. Each connection had a reader and a writer goroutine, and each packet woke a thread.

## What was tried

All runs are `peak.json` at scale 0.25, cut to 100,000 awake actors and 20 or 40 s, on a 32-core virtual machine that ran nothing else. Its host had other tenants,
and *steal* is how long its cores waited for theirs. Each row is **one run**, so only large differences mean anything.

A *poller* is one goroutine that serves many sockets, taken away from the Go runtime's own poller. When it is busy it visits them on a beat, and
nobody is woken in between.

| 40 s runs | The number, ms | µs per operation | Steal, s |
|---|---|---|---|
| Poller, woken for every packet | 36.1 | 254 | 5 |
| Beat of 250 µs | 37.3 | 249 | 3 |
| **Beat of 500 µs, yielding between reading and writing** | **33.2** | **239** | 5 |
| Beat of 500 µs, not yielding | 56.9 | 230 | 114 |
| The same without huge pages | 49.3 | 238 | 59 |
| Beat of 1 ms, not yielding | 40.6 | 213 | 2 |

| 20 s runs, beat of 1 ms | The number, ms | µs per operation | Steal, s |
|---|---|---|---|
| As it is | 104 | 232 | 22 |
| `GOGC=400` | 86 | 233 | 22 |
| That, and two processors a process, not four | 140 | 231 | 13 |
| That, and one batch in flight for each shard, not two | 136 | 226 | 18 |

The short runs are worse because they never get past growing the log's files.

## What was chosen

A beat of 500 µs, only while at least two frames arrive per beat. The yield lets handlers and shard leaders that were just given work answer in the same pass.
`trade-offs.md` compares that with a fixed beat and with none. A client's own connections keep their goroutines, since a user's slow callback must not hold up a host's heartbeats.

Pings now ride along with other frames. With 3,000 hosts they would have been 70,000 writes a second of their own.

## Wrong guesses

- **I expected a third of the CPU, and got about nine tenths.** The profile is flat. As shares of all 32 cores: the runtime's scheduler 10%, socket calls 8%, allocation 6%,
  reading Pebble 4%, inserting into memtables 4%, the log 4%, parsing frames 3%, Raft 2%, out of 68% in use. Everything runs several times slower than in a
  microbenchmark, which looks like cold caches: each of 25 processes does a few microseconds of each kind of work, and sleeps.
- **Huge pages** under the heap and the memtables, and a lazier collector, made no difference that rose above the noise. Both were taken out.
- **Reading the clock** was 3% of a node and 6% of a host, as a system call. It now costs none, and still notices a suspend: see `internal/base/clock`.

## Next

A node costs about a core at this scale whatever the beat, and makes about 1,000 commits a second for 1,500 saves. Sixteen Raft groups in each of five datacenters
leave nearly nothing to batch. The next things to try are one goroutine for all of a node's leaders and its store, and one Raft entry for all the shards that a node leads.
