# Waking without a commit
<!-- topic: Speed -->

## The problem

A call to a sleeping actor waited for its placement to commit before the host was sent anything. So a waking read waited for one commit, and a waking write for two.
On separate machines the median call that woke took 20.7 ms, and the median awake call 12.8.

The commit had a purpose. A generation that runs must be on the disks, or the next leader would place the actor again, and two copies would run.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| **A short lease.** Send the state at once, with leave to run for 100 ms. A new leader waits that out, and skips a generation for each term. | The deadline must be on the host's clock, and the only safe reading is its last heartbeat. That may have waited 200 ms to share a packet, so the leave would often be over before it was granted. An idle leader proves its lead only every 250 ms, and so has no leave to grant for most of the time. It also adds 105 ms to every failover, a confirmation to every wake, and a second lease to every SDK. |
| **The host's existing lease,** and a new leader that waits for it. | That is a wait of 3 s. |
| The same, but the new leader waits only until every host has acknowledged its term. | One dead host stops all of the shard's wakes for 3 s, and a machine that fails may hold both a leader and a host. |
| **Commit the placement earlier.** | Chosen. |

## The design

A sleep already has a commit. It now also places the next generation on a host drawn at random, which is told nothing. So does a get-or-create that creates. The record is an ordinary placement
with one more field, `reserved_in`, the term that wrote it. We call it a *reservation* (`internal/shard/home/reserve.go`).

A wake sends the state and the route at once. It also rewrites the placement without `reserved_in`, but nothing waits for that write, so it usually shares another's commit.

- **The leader that made a reservation** knows whether it has started it, since it reads its own writes. If it has not, it may replace or ignore it.
- **Any later leader** must assume that it is running, since the write that said so may have been lost. It may start it, which is harmless if it has been started.
  Before it chooses another host, moves, destroys or restores the actor, it must have the host's `Stopped`, or the end of its session.

## Why it is safe

The rule has not changed: a host hears of a generation only when a placement of that generation on its session is durable. To a later leader, a reservation is the same as
a wake whose `State` is still on its way, which it always had to allow for. So there is no new lease, no clock and no wait at a failover, and the simulator's existing invariants hold unchanged.

| Must hold | Why it does |
|---|---|
| One copy at a time | The reservation is written after the last generation's `Stopped`, and is started early only once it is durable. It is replaced without a `Stopped` only in the term that wrote it and has not started it. An earlier term cannot start it: see below. If a later term has seen it, the replacement cannot commit. The new host hears nothing until it has. |
| A deposed leader does no harm | It can still start a reservation of its own or of an earlier term, but only on the host that its successor assumes is running it. If the successor has ended that generation, the host has either heard the higher term and ignores the old leader, or has lost its session and its lease. |
| No read from a fenced generation | Reads are released under the host's lease, as before. A later leader ends the generation only by the host's `Stopped`, or once that lease has lapsed. |
| No generation is reused or falls | The number is on disk before anyone hears it. Only the leader that knows it was never heard uses it for something else. A later one counts it as used, so a generation may be skipped. |
| The same after a loss of data, a takeover or a vouch | Each ends every session, which voids every reservation, and starts a higher range of generations. A reservation is taken from the same range as a wake, with the same bound below 2^53. The rejoin that follows a vouch keeps its sessions and its term but starts a higher range, so the leader ignores its own reservations, and treats an earlier leader's as it does awake actors. |
| The state has every earlier write | The reservation follows the last Save in the log. Until it is durable, the wake waits for its commit as before. An actor whose state may need marking or erasing after a loss, or that is a suspect, has no early wake. |
| No handler runs before its claim has won | A reservation is made only for a decided binding, and in the same batch or a later one. |
| A Save is never durable without its wake | It follows the rewritten placement in the log. A later leader rewrites it on first hearing from the host. |
| Versions of hosts | A reservation is made only on the version that the actor already has. Otherwise it would bar a rollback for an actor that the newer version never ran. |

The first version of this argument took two things for granted, and both were false.

- **That no earlier term can see a reservation.** A leader hears that it is deposed only between turns, while its replica applies what the successor commits. So a turn that was held up could read a later reservation, and start it.
  The store now gives each term its own reader, which ends the turn once the term is over (`internal/base/kv/term.go`). A reservation that names a later term also counts as none. [The bug](bugs/held-up-leader.md).
- **That a host which names a generation has heard of it from this leader.** Two leaders can give out the same number, one of them only in memory, and a gateway's call names no term.
  So a home now answers nothing about a generation until its own placement of that is durable (`Home.current`). [The bug](bugs/deposed-leader-state.md).

`TestWakes` in the simulator deposes a leader at one in four of its early wakes, within two network delays. A new invariant, in every seed, fails any placement that replaces a generation
which was sent to a host and may still run. We added it because the obvious mutant, a leader that ignores its predecessor's reservations, broke a promise in only 2 of 100 seeds:
the second copy shows only if a stale route reaches it. With it, 3,100 seeds of `TestWakes` pass, with 59,000 early wakes. The mutants with `reserv` in their names, and `host_takes_a_deposed_leaders_state`, cover the rules above.

## What it costs

- **Some wakes still wait for a commit.** Those are an actor's first after its reserved host has gone, as in a deploy; its first on a higher version, which includes a new actor's first if hosts have versions; its first after a move; and any whose reserved host is draining, full, slow or far busier than another.
- **After a change of leader, giving up a reservation takes a round trip to its host.** A destroy or move of a sleeping actor pays that, and one more commit. If that host has just died, the actor waits for the end of its session, as the host's awake actors do.
  Before, only the wakes that chose it in the first 1.2 s waited. That is still so for a leader's own reservations, which it replaces as soon as the host is in doubt.
  The wait cannot be shortened for an earlier leader's, since the host may be cut off and still releasing reads. It adds few delayed calls: only cold ones, for 1.8 s longer.
- A get-or-create that creates reads and writes one more small record in its home.
- If a leader is lost just after a waking read, an inspection shows the actor as asleep until the new leader hears of it.
  It shows an earlier leader's reserved generation, so that it is never lower than one that a caller has seen.
- After a late loss, the search for running actors reads the binding of every reserved actor too, at its usual pace.

A later leader holds nothing in memory for the reservations that it inherits. It reads one when the actor is asked for, so drains, quotas and counts of awake actors do not see them.

Leaders change whenever a node restarts, so in an old cluster most reservations are inherited. They wake just as fast, and the costs above are the usual ones.

**Hosts are balanced less closely.** A reservation is drawn at random, since the load at a sleep says little about the load at the next wake. The wake overrides it only for a host with a third fewer actors, or less.
The first version chose by load, and that was wrong: a reservation adds no load, so of two hosts the less busy one got every reservation.

### With 40 million sleeping actors

| | Cost |
|---|---|
| A leader's memory | None for a reservation. It remembers at most 8,192 that it is withdrawing. |
| Disk, for an actor that has run | 5 to 13 more bytes in a placement that it already had. |
| Disk, for one that was only created | A placement that it did not have: its key and about 15 bytes, on three replicas. Creating 300,000 took 72 s instead of 70, and the nodes' folders, logs included, held 7% more. |
| A host's death, or its exit in a deploy | One write, as before. A placement names a session, so ending that voids all of the host's reservations. Nothing is scanned or rewritten. |

### How many wakes gain

Nothing renews a void reservation until its actor has woken and slept again. So a wake is fast only if its actor fell asleep after the last deploy, and on a host that has lived since.
`berth_reserved_wakes_total` counts those. The benchmarks' hosts outlive their setup, so they show the best case. These shares are calculated, for wakes at random times:

| Mean time that an actor sleeps | One deploy a day | Four | One an hour |
|---|---|---|---|
| 5 minutes | 100% | 99% | 92% |
| 1 hour | 96% | 83% | 37% |
| 9 hours, as when `peak.json`'s 1,200 cold calls a second fall evenly on 40 million | 64% | 26% | 5% |

The other wakes cost what they did before. So the median wake gains, and the p99 of wakes usually does not, outside a benchmark.

## Less waste around a wake and a sleep

| | Before | After |
|---|---|---|
| Commits that a waking read waits for; a waking write | 1; 2 | 0; 1 |
| Commits that a wake causes | 1, hurried | 1, which waits up to 20 ms to share another, such as its own Save's |
| Packets to the host, if the gateway is in the leader's process | `State` and `Request` could each take one | `State` waits to share the `Request`'s |
| `Load` and a second `State`, if the `Request` came first | always | only if `State` is 50 ms late |
| Routes recalled by a sleep | one for each node | one for each gateway that asked for the route |
| The `EVICT` that ends a sleep | its own packet | shares a packet, unless the host is draining or full |

`internal/shard/testdata/sleep_and_wake.txt` shows the messages. An actor that has receipts still saves its age before it says `Stopped`, so its sleep takes two commits.
To put that Save into `Stopped` would need a change to every host.

## Measured

`peak.json` at scale 0.005 with 4 shards and 20 timed seconds, a tenth of its population, a fifth of its awake actors, and 3% of its calls cold (952 in each run). Old and new alternated on 16 cores of a
machine that was heavily overloaded by other work, so compare each run's cold calls with its own awake ones. The tails were that other work's. No run had a failure or a violation.

| p50 / p99 over the floor, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before: awake call | 3.3 / 56 | 3.6 / 35 | 11.2 / 77 |
| Before: call that wakes | 7.0 / 134 | 7.4 / 41 | 18.9 / 97 |
| Ratio of the medians | 2.1 | 2.1 | 1.7 |
| After: awake call | 3.8 / 35 | 4.7 / 56 | 3.8 / 29 |
| After: call that wakes | 4.7 / 50 | 5.5 / 65 | 4.7 / 38 |
| Ratio of the medians | 1.2 | 1.2 | 1.2 |

These runs say nothing about CPU. The nodes took 6 to 16% more for each operation after the change, but so did the proxy and the generator, which it does not touch.

### With faults

Old and new ran side by side on the same 16 cores, which other work overloaded too, at scale 0.005 with 4 shards. No run had a violation. Times are in ms over the floor.

| `failover.json`, a tenth of its population; the first and third pairs | Before | After |
|---|---|---|
| Failed operations | 0, 0 | 0, 0 |
| Median awake call, during the faults | 12.8, 7.2 | 12.7, 7.4 |
| Median call that wakes | 22.2, 13.1 | 16.8, 10.0 |
| Slowest call that wakes | 2,427, 2,378 | 2,740, 133 |
| Slowest call for a killed host | 3,074, 3,041 | 3,484, 3,230 |
| For a frozen host | 3,525, 3,914 | 3,666, 3,881 |
| For a killed node | 432, 488 | 901, 309 |
| For a frozen node | 842, 1,084 | 1,118, 1,010 |

The second pair shared its cores with the simulator and the compiler, and both builds refused calls as `overloaded`: 1,007 operations before, and 3,208 after.

That workload never kills a host in a datacenter whose leaders have changed. So a variant restarted every node of two datacenters, and then killed one of four hosts in the first and froze one in the second, with 3% of calls cold:

| Two pairs of runs | Before | After |
|---|---|---|
| Median awake call; median call that wakes, after the restarts | 18; 29 and 49; 77 | 20; 23 and 56; 56 |
| p99 of the 871 calls that wake, around the host faults | 225 and 444 | 1,567 and 1,345 |
| The slowest of them | 3,117 and 2,892 | 3,289 and 3,297 |

That is the wait for an inherited reservation's host. More calls that wake wait for it, and none waits longer than the host's awake actors do.
In the second pair the new build also refused 90 operations as `overloaded` before any fault, while an awake call's median was over 120 ms in both builds.

### Two seeds that fail

`TestWakes` has no sockets and no real store. We ran 500 seeds of each combination once, as `go test ./test/sim -run 'TestSeeds$' -first N -seeds 500`. One of each failed, and neither failure involves a reservation.

- **4503600628170918:** a host is paused for 1.7 s as a close hook starts. The hook overruns, so its writes are dropped, and the checker reported that it never ran. The checker was wrong: see [bugs](bugs.md).
- **4538784000259651:** a node queued 64 reads for each snapshot during a disk stall, and later transfers timed out behind them. The simulator makes this worse than a real disk would, since work that is queued in a stall stays slow after it.
  But the weakness was real. At most four chunks are now queued (`TestSnapshotFinishesOnASlowDiskAfterOneWasAbandoned`), and with that change alone the seed's snapshots are installed in under a second.
