# Recovering quickly, without hurting the survivors
<!-- topic: The standby copy -->

The targets were for a quarter of `region-loss.json`: first answers within 5 s of the loss, 99.9% of calls within 10 s, and survivors' own calls within twice their p99.
The design expected the trouble to be throughput, since 100,000 recoveries had taken over 10 s. That was the wrong worry.

## The roofline

| | |
|---|---|
| A called actor | The lease ends after about 3.2 s. Then come a round trip to a majority, one to the holders, and one to the new standby: about 3.6 s in all. The first answer was measured at 3.5 to 3.7 s. |
| How many are called | Only the survivors' callers are left, and they make about 1,300 calls a second to those actors. So at most 5,000 wait when the lease ends. They already went first, and questions already went in batches. |
| The rest | Recovering an actor that nobody calls improves no target. It only takes time from the leaders that the survivors' callers share. |

So the work was to make the background slower at the right moments.

## What hurt the survivors

| Cause | Change |
|---|---|
| The sweep's window grew until an actor took 700 ms, of which round trips are 300. The rest was queues. | It grows until an actor takes 80 ms more than the quickest. |
| A step of the sweep, or of the search after a release, could look up 256 keys. A read takes about 35 µs, and steps come every 10 ms. | At most 24. The search after a release passes over running actors that met no loss. |
| After a failover the sweep read the binding of every copy from that home, of any kind. | It first goes to the kinds that fail over. |
| Seeding a new standby opened the state of every actor, even one that had never run. | It reads the placements beside the bindings, and passes those over. |
| Each of the three had a fixed share of the leader's thread. The lost home's standby does all three at once, and has also lost its own standby. | They share a `Pace`, which stretches their pauses up to 16 times while callers wait a quarter longer than usual. Orphans with due alarms are not slowed. |

The last row came from a run on 32 cores that had the first three changes, and a first form of the fourth. The survivors' p99 was 28 ms before the loss, 103 during the failover, and 1,218 after the declaration, with 5,271 of their calls refused.
The gain of each row by itself was not measured.

One mistake showed only in a comparison with the old build, as half as much CPU time again. Stopping at 24 reads counted as having found something, so a search of idle keys ran at full speed.
And a get-or-create reserves a host, so nearly every actor has a placement: the fourth change passed over nothing until it learned to tell a first reservation.

## Spreading the orphans

A called actor goes to its caller's datacenter, which spreads the actors that need hosts. The design also spread the uncalled ones by hash. That was not built.
Their holder is the nearest datacenter to the lost one, and so the best guess at where their users will turn up, and nothing moves an actor back from a worse guess. Nor would the transfer be the second copy, as the design hoped: a recovered state has a new revision, and goes whole to its new home's standby.
The price is that one datacenter does all the background work, and needs the disk space.

## Figures

Three runs had a fortieth of the load, 200,000 actors of which 100,000 were awake, and a declaration and release after 32 s. Each datacenter had one node and two shards, and everything shared four cores of a busy machine.

| First answer | 99.9% prompt | Survivors' p99 before | Failing over | Failed over | Declared |
|---|---|---|---|---|---|
| 3.7 s | 5.2 s | 15 ms | 38 | 22 | 82 |
| 3.7 s | 5.1 s | 15 ms | 21 | 20 | 53 |
| 3.7 s | 5.3 s | 20 ms | 36 | 16 | 53 |

No call to a survivor's actor or to one that failed over failed, and no replicated write was lost. Clients retry for longer than a failover takes, so "99.9% succeed" would be true from the first moment. The report therefore counts a call that is held up for a second as failed.

The first run at a quarter of the load with all the changes lost a third of its processor time to other tenants of its host, and was overloaded before the loss. Its first answer came after 4.4 s, it lost no replicated write, and no survivor's call failed after the declaration.

With 1.25 million idle keys, four shards and 50 local writes a second in the datacenter that lost its standby, on the same four cores:

| In the 20 s after a declaration and release | Before these changes | After |
|---|---|---|
| Nodes' processor time | 26 to 27 s | 6 to 7 s |
| p99, and in brackets before the declaration | 142 (11), 10 (7) and 22 (19) ms | 12 (11), 19 (8) and 36 (11) ms |

The busy machine hides any gain in that p99, and the two builds differ in other work too. Ten million keys were not tried again.

## A quarter of the load

`docs/measure.sh region-loss` then ran three times at `cdf92859`, on 32 cores that did nothing else. The workload's population was cut to a tenth, and nothing else was changed. That is a million actors, half of them awake.

| Run | Took | Steal | First answer | 99.9% prompt | Writes lost: local; replicated | Violations | Survivors' p99 before | Failing over | Failed over | Declared |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 269 s | 15 s | 3.61 s | 5.22 s | 280; 0 | 0 | 41.0 ms | 78.1 | 24.9 | 80.0 |
| 2 | Stopped at 480 s | 12 s | No report | | | | | | | |
| 3 | 274 s | 20 s | 3.54 s | 5.24 s | 258; 0 | 0 | 212 ms | 69.5 | 22.8 | 72.2 |

Ten times the load left the recovery time as it was, as the roofline predicts. Three things were left open. The first was [probably a panic](bugs/scan-read-past-its-buffer.md), and the second [a mistake in the report](bugs/report-took-a-lost-actor-for-a-survivors.md).

- **The second run did not finish.** It used 5,246 s of processor time, against 5,058 and 4,992. That suggests that it did most of its work and then waited. Its log was to be printed when it ended, and so was lost: that was a mistake in the method. We cannot say whether the cluster or the benchmark was stuck, and we have no verdict on its record.
- **29 of the survivors' calls failed in each finished run:** 4 while failing over, 25 in the next 50 s, and none once the loss was declared. The checker left no failure unexcused. Equal counts from one seed point to particular keys and not to load. They may be keys that the lost datacenter was claiming, or that the report wrongly counts as the survivors'. The calls were not examined.
- **The p99 before the loss is a poor baseline.** Against it the target is met, barely in the first run. But it differs fivefold between the runs, and the failover and the declaration each have three times the p99 of the phase between them.

## Pacing by the longest waits

A step of a search holds up only the callers that come just then. So no queue stands, the mean wait hardly moves, and the first `Pace` let the p99 rise. These changes followed. None was timed by itself.

| Cause | Change |
|---|---|
| The pace went by the mean wait in the inbox. | It goes by the longest in each 100 ms, commits included, and allows half as much again as usual. |
| Rarer steps hold up fewer callers, but each for as long. | Pauses stretch up to 8 times, and steps shrink to a quarter. |
| A scan of a table that is written all the time costs milliseconds however short it is, and each step began one. | A page is read once, and serves many steps. |
| The leader forgot a record that it had just written, and read it from the store again. | Its memo follows writes. |

At full size, the roofline above was wrong to pass over the called actors: [they need a pace too](bugs/called-orphans-crowded-out-survivors.md).

## A quarter of the load, with the callers' window

`region-loss.json` ran three times at `496604e8`, at scale 0.25, on 32 cores that did nothing else but whose host was busy. It had 600,000 actors, of which 500,000 were awake. Its phases were cut to 6, 12, 10, 20 and 16 s, so the declaration came 30 s after the loss.

| Run | Steal | First answer | 99.9% prompt | Writes lost: local; replicated | Survivors' p99 before | Failing over | Failed over | Declared |
|---|---|---|---|---|---|---|---|---|
| 1 | 320 s | 3.70 s | 5.25 s | 347; 0 | 39 ms | 123 | 70 | 152 |
| 2 | 128 s | 3.66 s | 5.18 s | 238; 0 | 104 ms | 146 | 42 | 112 |
| 3 | 270 s | 3.57 s | 5.07 s | 293; 0 | 48 ms | 89 | 59 | 200 |

All three finished with no violation, and no call to a survivor's actor or to one that failed over failed. The lag's p99 was at most 0.45 s.
**Twice the usual p99 is missed:** in one run while failing over, and in two after the declaration. The second that begins with the loss has a p99 of about 800 ms in every run, before any recovery has begun. That was not looked into.
In each run 21 operations failed after the declaration, all excused. That is the number of moves that the workload would aim at the lost datacenter.
