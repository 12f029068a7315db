# Two streams to the standby
<!-- topic: The standby copy -->

## The problem

[A busy shard's copy did not catch up after a cut](bugs/copy-never-catches-up-after-a-cut.md), and where it did, it starved the calls. [A burst left it half a minute behind](bugs/overload-starves-the-copy.md).
All three came from one queue that served two kinds of work. Saves of actors whose copies are current must go at once, and are part of a write's cost. The rest is of any size, and can wait.
The old sender could not tell them apart. It guessed from the lag whether to slow writers, with a price for each Save and a list of excuses, and guessed what reading cost.

## What was built

| | The steady stream | The backlog |
|---|---|---|
| Has | Actors that lack only their latest Saves, and new actors | Any that a silence, a refusal, a move or a recovery has held up, and those that a scan finds |
| Is sent | At once | In steps, on the home's budget, within a window that shrinks when answers are late or the holder's budget is spent |
| When it is full | Saves wait | It keeps less: an actor's merged Saves, then only its key, then nothing but a date from which to scan |

One rule replaces the excuses: **an actor leaves the steady stream as soon as anything but load holds it up.** If nothing is acknowledged for 0.9 s, they all leave. So whatever is in it will be copied if writers wait, and a cut holds them for under a second.
Hosts refuse calls only once the standby has acknowledged Saves a full second after the line formed, with no frame lost since. No cut can bring that about.

The holder is unchanged, but for two optional fields: a frame says that it is of a backlog, and the answer says how far the holder is over its budget. Release 0.3.0 ignores both, and is then paced by the delay of its answers alone.

## What each step gained

One shard, 20,000 writes a second to 150,000 actors, and a cut of 10 s. Three nodes, the host and the load shared four cores of a machine that others kept busy, so each figure is rough. The baseline ran while it was quieter, and so caught up just before the loss at 60 s. The last row is one run.

| Build | The lag is under 1 s again, after the heal | Writes refused |
|---|---|---|
| 0.3.0 (on four cores, and twice on three) | 53 s, 60 s, 59 s | 130,686; 158,618; 223,140 |
| Two streams. A stale actor keeps only its key, and goes whole | 25 s; and over 30 s in three runs | 0 |
| The same, with no reads of a state's number when its last Save is at hand | Over 30 s | 0 |
| **A stale actor also keeps its Saves, merged and encoded** | **11 s** | 0 |

A new actor's first Save now goes from memory. That alone took one shard from 5,000 new actors a second to between 10,900 and 13,500.

## Wrong guesses

- **That a backlog should keep no Saves of small states.** That was the plan, since a key takes so little memory. But a whole state cost the home 40 µs at first and 80 µs later, nearly all of it Pebble's seeks: an actor's receipts lie in every level.
  At the half of a thread that the budget allowed, 110,000 took over 20 s. Sparing two of the three reads gained nothing that could be measured. Most actors overwrite the same keys, so their merged Saves take little more memory than their keys do, and cost no read at all.
- **That keeping the queue's old Saves in the steady stream through a cut would be harmless.** By arithmetic it is not, so it was never run: every shard would send its full queue at the heal, unpaced.
- **That Saves for the backlog could be held to half of its rate, whatever their actor.** Those that are too large for the queue always go by the backlog, so they could never pay their way, and each waited 0.9 s. Two of the simulator's recorded seeds showed it.
  Now only an actor that is well behind is slowed. It must stay slowed until it leaves the backlog: otherwise its lag stood at 3.9 s for good.
- **That the holder could put off its answer to slow the sender.** A frame counts as lost once a later one is answered, so it says how long to rest instead.
- **That a scan could begin at the heal.** Writes to the forgotten actors keep the backlog full for a while, and any that overflowed then cost a second scan. With 30,000 actors and room for 9,000, in simulated time, catching up took over 12 s. With the scan held back until the backlog is half empty, it took 8.5 s.
- **That states which callers wait for needed no bound.** After a cut of 90 s at a quarter of full size, the sender's work outside the budget took 1.8 s of a returning node's 4. Reading those states has about a third of a leader's time again, as in 0.3.0. That they were the cause is a guess, and the run has not been repeated.
- An actor that came back to the steady stream kept its turn in the backlog's list, and was 4 s late. Each now knows which list it is in.

## The other design: a log

`experiments/savelog` writes each Save of a cut to an ordered log in the store, and ships that from a position, through the same queue, windows and budgets. While the log has any, every Save goes there, since an actor's must stay in order.
Both ran on the shard's test stage, in simulated time, once each: 10,000 writes a second to 10,000 actors, a queue of 2 MiB, and a cut of 10 s. With skew, half of the writes go to a sixty-fourth of the actors.

| From the heal until the lag is under 1 s | Two streams | The log |
|---|---|---|
| Even | 2 s, and 17,782 deltas | 20.5 s, and 292,236 |
| Skewed | 1.75 s, and 13,626 | 6.5 s, and 106,360 |

The log replays every write, and new ones wait behind it, so it gains only by what it can send beyond the rate of writes.
This case favours merging: each actor is written ten times, and all fit the backlog's memory. The stage also charges nothing for reading a whole state, or for writing the log.
The log should do better where a long cut overflows that memory and few actors are written twice. That was not measured, and nor was either on real processes.

## The targets, on quiet cores

The cases ran side by side on one quiet machine, each on cores of its own. The first column is one run of the build that this page describes. The second is three runs with [spread standbys](spread-standbys.md), [restarts](restarting-a-stream.md) and that day's other changes.

| Case | Target | Then | Later |
|---|---|---|---|
| 20,000 writes a second to 150,000 actors, and a cut of 10 s: the lag is under 1 s again, with none refused since the heal | 30 s | 6 s | 5, 5, 5 |
| Writes then lost with the home that were over 1 s old, among 5,000 actors | None | None | None |
| The lag of a home on two shared cores that is offered 40,000 writes a second | About 1 s | 0.2 to 0.4 s | 0.1 to 0.4 |
| New actors a second on one shard, against the standby off | 0.8 | 0.92 | 0.91, 0.83, 1.00 |
| The lag after a restart, with 330,000 actors | Seconds | 24 s | 8, 8, 8 |
| `uneven-heal.json`: failed after the heal, of 600,000 | None | 32,538 | 0, 0, **31,759** |
| There, failed in the 8 s before the cut | | 17,709 | 0, 3,082, 0 |
| There, the oldest write when it was copied, after a cut of 20 s | 80 s | 60 to 90 s | 30 to 45 in each |

So the heal on throttled nodes still fails in one run of three, which was not traced. In the other two its p99 was 372 and 1,046 ms, beside 748 before the cut in the second. `cutoff.json` was not measured.

All ran again with [arrears](bugs/overload-starves-the-copy.md#a-starved-home-took-its-own-slowness-for-a-cut), on four cores of a busy machine with under 1% of steal and the folders in memory. Each figure is one run.

| Case | Target | |
|---|---|---|
| The cut of 10 s under 20,000 writes a second: caught up; refused; the oldest write lost | 30 s; none; 1 s | 4.8 s; none; 0.03 s |
| New actors a second, against the standby off. With 512 callers both wait mostly for round trips | 0.8 | 0.88 |
| The lag after a restart, with 330,000 actors | Seconds | 5.6 s |
| A standby whose round trip rises to 540 ms is replaced | | Yes |
| `uneven-heal.json`: failed after the heal | None | 0, 0, 0 |
| There, p99 after the heal over that before the cut | 2 | 0.5, 1.9, **2.4** |
| `cutoff.json` at scale 0.04, a quarter of its sleepers and one node in each datacenter, with the cores 63 to 70% busy: failed after the heal | None | 0 |
| There, the backlog is gone | 270 s | 5 s |
| There, p99 before, in the 10 s after the heal, and later | Twice | 4, **20** and 8 ms |

The 31,759 failures did not come back, and so are still not traced. At full size, before these changes, a healed datacenter refused 8,800 calls while its leaders moved, and its backlog took a fifth of its CPU.

All ran once more with [the strain](bugs/overload-starves-the-copy.md#a-starved-standby), on four cores of a machine at a load of 30 to 90, with the folders in memory. Each figure is one run. None has the later fix for [many elections](bugs/overload-starves-the-copy.md#a-starved-home-with-many-elections).

| Case | Target | | |
|---|---|---|---|
| The cut of 10 s under 20,000 writes a second: caught up; refused | 30 s; 5% | 5.8 s; none | Met |
| There, the oldest write lost with the home | 1 s | 0.08 s | Met |
| `cutoff.json` as above, with the cores 70 to 77% busy: failed after the heal; the backlog is gone | None; 270 s | 0; 6 s | Met |
| There, p99 before, in the 10 s after the heal, and later | Twice | 16, **56** and 8 ms | **Missed** |
| `uneven-heal.json`: failed after the heal; p99 of the copies' lag, after a cut of 20 s | None; 80 s | 0; 30 to 45 s | Met |
| There, p99 before the cut and after the heal | Twice | 226 and **940** ms | **Missed** |
| The lag of a home beside 2 busy loops, and beside 12: median, and most | About 1 s | 0.35 and 1.0; 0.5 and 2.5 | Met at the median |
| The lag of a standby beside 12, in two runs | About 1 s | 2.0 and **6.5**; 1.8 and 2.3 | **Missed,** but bounded |
| New actors a second, against the standby off | 0.8 | 0.93 | Met |
| The lag after a restart, with 330,000 actors | Seconds | 4.3 s | Met |
| A standby whose round trip rises to 540 ms is replaced | | Not run again | |

## A cheaper copy

**The holder's cache** of copies' records was divided among all the shards that a node holds, of which it leads a third. It is now divided among those that it leads. That was not timed. An earlier trial of four times the cache took a holder's reads from 18 µs a write to 7.

**Leaving out the replies that callers have was not built.** It would need no new kind of receipt: nobody waits for a repeat of such a call, so an empty reply would do. But a busy shard sends a Save after about 10 ms, by arithmetic, which is before its caller can say so.
Deltas would have to wait, and every SDK name its answered calls, for an estimated 2 to 6 µs of an operation's 230.

## What it costs

- A sender may take five times its queue's bytes, where it took three. The node's share rose from 2/64 to 3/64, so a queue is a tenth smaller.
- A burst that does not fit the queue now waits, where it used to be answered and forgotten.
- Packed Saves leave out the receipts whose keys Berth chose, as overdue ones always have. If the home is lost within 30 s of their being copied, their actors wait for those receipts to expire.

## What is left

- A whole state is still read on the leader's thread, in steps of 1 to 3 ms. Nothing can yet hand a leader the result of a read on another thread.
- Once the backlog's memory overflows, a scan [looks at](restarting-a-stream.md) every actor that is awake.
