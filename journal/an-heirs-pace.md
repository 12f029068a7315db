# How fast an heir may go
<!-- topic: The standby copy -->

## The problem

After [a takeover](takeover.md#what-limits-an-heir) at full size, an heir spent three times as much on scans as on recoveries, and a window that fell to 4 held the rest back. Nothing said so: we had worked it out from a profile.
And where the lost datacenter's users reconnected, calls to the survivors' own actors failed.

The demand is steep. Clients repeat the calls that met the cut [twice](cut.md#what-to-do-with-a-doomed-call), so for 2 s they come at three times their rate.
Each is then [refused once by a fence](bugs/answered-call-runs-after-loss.md), and so crosses the wide area twice. Nearly every one is its actor's first.

## The scans

| Scan | Now | Other options |
|---|---|---|
| An inventory read every record of its holder, on the budget, and came up to 8 s late. The sweep for orphans read them all three times. | **An index of copies by home** (`standby/hold_index.go`). An inventory is one step, and a shard with up to 64 such copies reads just those. A copy costs one more key when it is made, passed on or released, and none for a delta. | A count for each home says nothing once one stray copy exists, and moves leave those all the time. An index in memory is missing after each handover, of which one run had 44. A scan on another thread still grows with the population. |
| A release read every placement, to stop the actors that run from state which it accepts. | **One saved word says whether any such actor may be running** (`home/stopper.go`). A declaration accepts what it recovers, so there is seldom one. | Looking only at the actors that the leader has in memory misses those that an earlier leader woke, which go on refusing their calls. |

Release 0.3.0 would keep neither up. So both begin under the cluster's version 4, with one pass on the budget. Until the index is whole a holder gives no inventory, and the heir asks it about each actor.

**Why an inventory misses nothing.** It reads four sections, in pages, while records change. No copy comes from a home after its declaration. So a record of such a copy can only be passed on, be released, or both, and those sections are read in that order.
The simulator compares the index with the records after every commit.

## The reads

Reads of the store were 47% of an heir's node in the rush. One called actor took 23, of which 12 were of its note. Now it takes 8.

- The table of states keeps the notes that it has just written. That also spares the scan which asks whether such a state is blank.
- A recovery that begins as its actor is inherited does not look for a state of the home's own. There is none: the binding's generation is new, and every other writer waits for the recovery. One that is begun again does look.

**Promoting the copy where it lies was not built.** A home's state lies under its binding's generation, which every reader of the table takes for granted, and so do backups and salvage. Writing the state again was under 7% of the node.
Nor can the heir leave out sending it on: until then the actor has one copy.

## Who comes first

`experiments/heir.sh` runs `region-loss-reconnect.json` with shorter phases. These had 300,000 awake actors, one node in each datacenter, one heir for all shards, and the whole cluster on four cores that the rush fills. Each is one run, with no violation and no steal to speak of.

| What lets a called actor in | Scale | `declared_recovery_s` | `recovery_s` | Its calls that failed; survivors' | Survivors' p99 once declared, ms |
|---|---|---|---|---|---|
| A window of 64, or of 4 once writes queue for 80 ms | 0.04 | 8.7 | 18 | 0; 0 | 239 |
| Only its gateway's admission, as for a wake | 0.04 | 5.0 | 19 | **2,907; 4,016** | a failure |
| That, and the budget once the leader's writes queue for 40 ms | 0.04 | 7.2 | 19 | 0; 0 | 230 |
| **That, and the budget once its gateway is short of room.** With the fewer reads | 0.045 | 5.3 | 4.2 | 0; 0 | 144 |
| The same | 0.055 | 9.5 | 20 | 1; 0 | 317 |

The first row has the old inventories. **Admission alone is the quickest, and the only one to fail:** a gateway refuses all calls alike.

These had 500,000 awake actors and three nodes in each datacenter, at scale 0.25. The 32 cores did nothing else, and were three quarters busy before the declaration.

| Build | Steal, s | `declared_recovery_s` | `recovery_s` | Its calls that failed; survivors' |
|---|---|---|---|---|
| `ca6773fd`, with the window | 5 | 8.8 | 21 | 4,731; 6,694 |
| | 12 | 8.5 | 21 | 8,479; 1,868 |
| `400f3795`: the third row above, with the fewer reads | 11 | 5.2 | 19 | 5,777; 1,828 |
| | 21 | 6.2 | 20 | 3,120; 6,840 |
| `48f09b5a`: the fourth row above | 47 | 7.4 | 20 | 8,905; 3,773 |
| | 11 | 7.5 | 21 | 2,023; 3,443 |

**None of those spared the survivors there.** Most refusals were for a full way, to an heir's node or to its hosts. The counts showed two causes.

- **One node of each heir inherited all of its shards.** Three standbys took turns by the shard's number, and so did three nodes. The standbys' turns now shift every nine shards.
- The budget hears only of its leaders' queues, which were short. So it stayed far above its floor, and a node with no room went on inheriting 4,000 actors a second.

At full size, the fourth row's build had a `declared_recovery_s` of 12.7, and refused 46,918 of the survivors' calls within 5 s. Nearly all were at two nodes, which had been 73 and 80% busy before the declaration.
The busier one inherited only 50 to 300 actors a second, but the rush added 1.3 cores to it. A scan of its store took about a millisecond, so an actor cost it several. It also passed on the calls to other heirs' actors, and its holders' sweeps hurried.

### The rule

A gateway marks its question as `crowded` while requests wait for admission there, or any queue that its calls share stands for 40 ms. An inherited actor then goes by the budget, **at every survivor,** and the budget falls to its floor.
It is charged a fixed 3 ms at its heir and 0.5 ms elsewhere, which stolen time cannot inflate. So an heir's node of eight cores that has no room takes 33 a second at first, and 200 after 10 s. One that has room takes them as they come.

| With that rule, and the shifted turns | Scale | Steal, s | `declared_recovery_s` | `recovery_s` | Its calls that failed; survivors' | Survivors' p99 before; declared, ms |
|---|---|---|---|---|---|---|
| On the 32 cores | 0.25 | 152 | 6.6 | 18 | **0; 0** | 54; 348 |
| | 0.25 | 8 | 7.1 | 19 | **0; 0** | 46; 494 |
| On four cores of a busy machine | 0.055 | 0 | 9.4 | 19 | 372; **1,587** | 41; 472 |
| | 0.055 | 0 | 6.2 | 18 | 0; 0 | 42; 390 |

These did not alternate with the earlier builds, which also lack other changes of the same day, and the rule was not timed apart from the turns.
The declaration comes 14 s after the loss, so a `recovery_s` of 18 says that its rush still held up actors that had failed over, for 4 s.
In the run that failed, one node was the heir of half of the shards, and took 1,700 actors a second while it put off three calls in four. Probably the signal comes and goes, and each gap lets in all who have waited.

**The one run at full size since then missed everything, and shows little.** In us-west one node lost 54% of its time to steal, and two lost a fifth. It refused calls from 8 s after the loss until the end: 488,545 of the survivors' before the declaration, and 277,547 after it. `declared_recovery_s` was 55.
Its own sweep nearly stopped. But before the declaration the others' sweeps adopted 80,000 actors, against 32,000 for all callers, and it had to vote on each. Headroom used to cut those, so that may have made it worse.

The sweep for uncalled actors goes by the budget alone, after the callers' rush, which the holders' own sweeps wait out too. It no longer takes one actor a second while writes queue for 20 ms, so the rule that ended that after ten minutes has gone too. [Headroom](recovering-with-no-room.md) now bounds only callers' adoptions.

## A declaration waited for the newest leader

With 80 shards, a declaration at full size took 3.5 s, where it had taken 1.5. It waits for every shard, and each shard for all of its leaders that are in reach. A new leader first listened for 2.5 s, and one of the 320 had begun just then. Others had every second or so.
Calls that meet the cut twice pause for 6 s more, so that also delayed the last of them.

A leader now answers once it has heard every datacenter that its node reaches. Its node has had no way to any other for 3 s, in which it ran and reached a majority, so listening could show nothing more. After a start, a pause or a cut of its own, it waits as before.
Our first attempt asked only about the lost datacenter. Its test showed that a new leader would then leave out a survivor that it had yet to hear.

## Reading a run

`berth_loss_steps_total`, and a line in each leader's log, count the actors that are inherited, searched for and put off, by why. The report's `declared_late`, `failover_late` and `survivors_late` say when calls were late, and whose.
They were added after a run of `ca6773fd` at full size, on good machines, had a `declared_recovery_s` of 51 with what looked like a trickle of failures. It was four things:

| What showed | What it was |
|---|---|
| 4 to 8 failures a second until the end | Moves to the lost datacenter. No call failed after the first 22 s. |
| 13,000 attempts a second that ended as `unavailable`, 30 s after the declaration | Probably the fence, since their calls succeeded, 190 ms late at the median. |
| 50 timeouts a second for 30 s | Probably one busy actor of a survivor, which answered nothing from the declaration on. Its whole state may have been waiting behind a seeding. |
| The figure itself | Calls that were held up for over a second, 47 to 51 s after the declaration. The survivors' own were too, and one generator's machine had lost 56% of its time. |

## What stands in the way

The calls that were put off have since been found to be much of the load, and now [take turns](orphans-take-turns.md).

- **One call in a thousand that takes a second, at any later time, sets both figures.** For actors that fail over that is 52 calls in 10 s at full size.
- **The survivors' p99 is six to ten times the usual in the phase after a declaration,** against a target of twice. A call is put off only once a queue stands, and all that were put off come back when it has gone. A rate that rose gradually from the floor might do better.
- A failover's sweep does not hear that another datacenter has no room.
- An inherited actor's state is scanned four times: for its recovery, its wake, its next copy, and to erase the old one. The first could serve the second and third.
- The fence doubles an inherited actor's calls for 30 s. The lost home may have been answering until the declaration, so it cannot be shortened. A client could remember its number, but few call one actor twice in that time.
- The last clients come back 3.3 s after the declaration at best, since they pause for 2 s. That is within the target, and was left.
- An heir that has no room cannot pass actors to a survivor that has.
- Adoption, with its two windows, stays for failovers, for the roll from 0.3.0, and for what a takeover leaves out. State still has five ways to be installed.
