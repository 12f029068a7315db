# Calls to orphans crowded out the survivors' own

**How it showed.** Before any release. `region-loss.json` ran at full size, on 35 machines that lost up to half of their cores to other tenants. In the eight seconds after the declaration,
the lost home's standby refused about 100,000 calls to survivors' actors as `overloaded`, mostly because its leaders were behind. Actors that had failed over were refused too, so the recovery time was reported as 72 s.

**Cause.** Only the [search for uncalled orphans](../recovering-quickly.md) was paced. Callers made 14,000 calls a second to the lost home's actors, and at first nearly each needed an adoption. The calls of the last ten seconds, which clients were still repeating, came on top.
Wherever that begins, the standby votes, learns the decision, reads the copy and later releases it. No gateway of its own admits that work, so the only load that they could shed was their own callers'.
Calls that waited for a recovery also kept their places under the gateway's limit, for ten times as long as others.

**Fix.** Callers' adoptions have a window like the search's. It begins each loss at no more than 128 for each leader, grows to 1,024, and shrinks to 32 while an actor takes 200 ms longer than the quickest. The holder's queues are part of that time, so no message had to change.
A call that finds no room is told so, and its gateway asks again within 0.4 s, later within 1.6 s, without counting it as load. The search pauses while that window is full, except for due alarms.

| Other option | Why not |
|---|---|
| Keep those calls in a line at the leader | Their gateways would need a new kind of answer to stop counting them. Asking again also favours the busiest actors. |
| Share the search's window | It shrinks at 80 ms, which six commits on a noisy machine exceed with no overload. By arithmetic a failover would then take 14 s. |
| Have the holder answer more slowly | Its votes and decisions would still come at the callers' pace. |

**Figures.** Five datacenters of one node and two shards shared four cores of a very busy machine, at scale 0.06 with a locality of 0.4, and 40% of the load in the lost one. That overloads them on purpose. In the order run:

| Build | Survivors' calls that failed after the declaration | Seconds after it in which the p99 of all calls was over 1 s |
|---|---|---|
| The window, still at the size that the failover had given it | 3,319 | 11 |
| No window | 12,428 | 8 |
| The first, with longer pauses between questions | 4,860 | 13 |
| And beginning each loss small, as built | 289 | 9 |
| No window | 1,039 | 4 |

The two runs with no window differ twelvefold, so these suggest a gain and do not prove one. **Refusals were not eliminated** until [later](../recovering-with-no-room.md). At [a quarter of the load](../recovering-quickly.md#a-quarter-of-the-load-with-the-callers-window) on 32 cores there are none, as there were none before.

**What it costs.** Under overload the orphans' calls wait longer. `TestHowLongRecoveryTakes` recovers 100,000 actors in 9.2, 9.1 and 9.0 s, against 9.1, 8.9 and 8.7 with no window, in alternate runs on 32 quiet cores. The slowest call takes 0.7 s either way. A leader adopts between about 70 and 2,500 called actors a second. If the survivors have no room for more, calls to the rest wait, and fail as `unavailable` at their deadline.

**Tests.** `TestCallersAdoptOrphansOnlyAsFastAsTheHolderKeepsUp` and `TestCallsThatWaitForAnAdoptionKeepNoOtherOut`, with the mutants `callers_adopt_without_limit` and `waiting_orphans_count_as_load`.
