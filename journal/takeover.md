# Taking over a home with one decision
<!-- topic: The standby copy -->

## The problem

At [full size](first-runs-at-full-size.md#a-lost-datacenter), calls to a lost home's actors never became prompt after its declaration. 288,423 of 817,973 failed, and so did 21,686 reads of the final sweep. The nodes' logs say why.

| What showed | Cause |
|---|---|
| Calls and the sweep's reads failed as `unavailable`, with 43% of the cores idle | **Our own limiter.** Nine of the twelve generators' first failures say that the actor "waits its turn". [Headroom](recovering-with-no-room.md) halves a leader's adoptions, down to two at a time, whenever any survivor's writes queue for 40 ms. On those machines the slowest did so before the loss too. We infer that the limit stayed near its floor, since no node logs it. |
| 63,142 refusals | By the nodes' own counts, 89% were in two datacenters. One had all the copies, and was also seeding the other with its own state. |
| "Shards lost their leaders" | **A wrong guess.** All 44 changes were handovers by [placement](placing-leaders.md), of 54 ms at the median and 192 at most. |

The limiter cannot simply go. An adoption costs every datacenter a vote, a commit and a search, so any of them may be the one that has no room, and no leader can tell its own share of a distant queue.
If the work were all in one place, that node's own budget could pace it.

## The design

A shard decides under `/takeovers` that a lost home's actors of some kinds go to one *heir*, which is the standby that has their copies. [Standbys are spread by shard](spread-standbys.md), so heirs are too.

1. **Pending.** The first version names the home, the heir and the kinds. Whoever knows it votes no more on those actors.
2. **A census.** Each survivor surveys every other, after that has stopped voting. It learns their decisions, and tells the heir which keys had a version in flight.
3. **Decided.** The second version adds the takeover to a list, with those keys as exceptions, and with all that the heir would have put in a claim of its own. If a survivor is silent, or 5 s pass, anybody calls it off.
4. **An inherited version.** An orphan's next version is now a pure function of its binding and that list. A shard works it out when it first needs it, and writes it like any other decision. It sends nothing.
5. **Inventories.** Each other survivor reads its index of copies, and tells the heir which of those actors it has any of. The heir takes its own copy of all the rest with no search.

Adoption stays for failovers, for the roll from 0.3.0, for exceptions, and for kinds that the heir cannot run. Both ways make their version with one function.

### Why it is safe

A version is chosen only by a majority. So once every survivor has stopped voting, each version that has been chosen shows in some answer, as a decision or as a vote. Everyone learns the first kind, and the second is an exception.
Any other claim has not been chosen, and never will be, since nobody votes. That holds even if an old disk brings the claim back.

| Case | Rule |
|---|---|
| A shard forgets that it has stopped voting | The record is a decision, so its rejoin finds it. If that came too early, the peers that it surveyed know of its new life, and every census that hears so starts again. |
| A shard forgets its census | Its rejoin reads the same decisions from peers that have ended theirs. If they had not, their word tells the heir of its new life, and only that life's census counts. It inherits nothing while it rejoins. |
| The heir inherits a version, tells nobody, and is lost | Everyone else works out the same version, and adopts or inherits that. Generations go on rising. |
| A lookup while it is pending | It waits. The heir may already have a version that no majority has heard of. |
| A create or move into the lost home is decided late | The takeover covers that binding too. The heir has no copy from that stay, so it searches. |
| The heir is evacuated, or falls outside a list | Their searches, and backups, look at the version that a binding is going to have. |
| A newer copy is elsewhere | Its holder's inventory names it. A holder that may have lost copies gives none, and an heir that has rejoined uses none. |

The simulator has these as seven invariants, in `test/sim/takeover.go`. Its seeds lose one to three datacenters, often the heir among them, and strike while a takeover is pending.
A second reader attacked the census and could not break it. Of three doubts, two became tests. The third is under [what it costs](#what-it-costs).

## Options

| Option | Why not |
|---|---|
| [Change no version, and read each binding through the takeover](takeover-by-meanings.md) | We had designed and modelled that. No hook fires for such a key, and five packages rest on those hooks. It also rests on saved marks, for which its model needed nine more rules. A real version that each shard learns by itself saves the same messages, and needs none of that. |
| Survey only a majority | A shard that was left out could inherit a binding that a vote had replaced. And the recovery of such an actor [waits for everyone](bugs/recovery-waits-for-everyone.md) anyway. |
| Let the versions in flight end, as a change of voters does | Votes would go on after a shard's census, so an old disk's claim could still win. |
| Take over in a failover too | It must work with a survivor silent, and with a home that comes back. [Its time does not depend on the number of actors](callers-first-after-a-loss.md). |
| Have the census read the whole change log | A failover has just filled that: up to 44,000 bindings in each shard at full size, at 150 a round trip. It reads only the takeover's kinds. |
| In place of inventories, compare each holder's last beat with the heir's watermark | It needs no scan, but one detour in the last seconds would send every actor to the search. It also says nothing true of a home that has gone back to old disks. |
| Pace the heir by its budget alone | We built that first. On a busy machine the budget stays at its floor, which we put at 1,300 actors a second for a node of four cores. The heir now goes by it [only while its gateways are short of room](an-heirs-pace.md#who-comes-first). |

## Figures

The simulator counts what one recovered actor costs the whole cluster, which is the same on any machine. The figures for adoption are its ceilings, less the 40% that those allow.

| | Packets | Bytes sent | Commits | Syncs | Bytes logged | Allocations |
|---|---|---|---|---|---|---|
| Adoption | 76 | 14,200 | 12.3 | 26.2 | 2,520 | 1,730 |
| Takeover | 29 | 8,900 | 3.4 | 8.5 | 2,030 | 1,130 |

These runs of `region-loss.json` had scale 0.03, 90,000 actors, one standby for all shards, and the whole cluster on four cores of a machine that was shared and very busy. Each is one run. No call that fell due after the declaration failed, and none had a violation.

| Build | `declared_recovery_s` | Survivors' p99 before; declared, ms | Nodes' extra cores in the next 20 s: the holder; the other three |
|---|---|---|---|
| Adoption | 3.5 | 25; 83 | 0.19; 0.20 |
| A takeover, with a search for each actor | 5.1 | 25; 67 | 0.23; 0.02 |
| And inventories | 5.3 | 27; 55 | 0.23; under 0.02 |
| And beyond the budget while no write queues, beside a compiler | 4.7, and a `recovery_s` of 17 | 36; 152 | 0.18; under 0.02 |

So the other survivors are spared nearly all the work. The takeover was slower there, since one node was the heir of every shard, and went by its budget.

### At a quarter of the peak

`a0bd0f07` and `8dc3e068` differ only in the takeover, and both spread their standbys. They ran alternately on 32 cores that did nothing else, with a million actors and the folders in memory. The declaration came 14 s after the loss, and the run ended 25 s later.
No run had a violation, lost a replicated write, or failed a read of its sweep. The steal differs so much that the first four rows show no more than a direction.

| Workload | Build | Steal, s | `recovery_s` | `declared_recovery_s` | Lost actors' calls that failed once declared | Survivors' calls that failed | Their p99 before; declared, ms |
|---|---|---|---|---|---|---|---|
| A loss | Adoption | 774 | 4.4 | 9.5 | 0 | 0 | 90; 110 |
| | Takeover | 209 | 4.2 | 4.8 | 0 | 0 | 53; 96 |
| | Adoption | 174 | 4.2 | 4.8 | 0 | 0 | 51; 57 |
| | Takeover | 4 | 4.2 | 3.3 | 0 | 0 | 44; 45 |
| Its users reconnect | Adoption | 224 | 4.7 | 19.7 | 7,748 | 0 | 63; 324 |
| | Takeover | 163 | **22.5** | 11.2 | **22,853** | **19,572** | 46; a failure |

**The last row is worse than adoption,** just as the first prototype had warned. We had paced what an inherited actor costs its heir, and forgotten that each also lets in the calls which have waited for it, some 100,000 in all.
The budget's floor grows with the cores, and every node there took all 32 for its own. So that floor let up to 2,048 recoveries be under way while gateways refused calls.

| Change since | Why |
|---|---|
| At most 64 under way, and 4 once the leader's writes queue for 80 ms | That is when its gateways begin to admit less. |
| A call for which the heir has no room goes back to its own gateway | It had waited at the heir, and so held its place in the way there and in its client's window. |

Those two ran only at full size, below. The run in which users reconnect has not been repeated, so they are not shown to cure it.

### At full size

**Both runs miss every target of time.** Each is one run on 35 virtual machines, which lost 15 to 20% of their time to steal, and up to 65% on single ones. Neither had a violation, and each shard's takeover was decided within 1.7 s of the first.
The run with adoption was on other machines, with 3% of steal, so it is no control.

| | Adoption | `80f40320` | With at most 64 under way |
|---|---|---|---|
| `declared_recovery_s` | 59 | 57 | 59 |
| Lost actors' calls that failed once declared, of 818,000 | 288,423 | 162,683 | 261,032 |
| Of those: refused; timed out; `unavailable` | 6,343; 9,880; 272,200 | 90,190; 60,138; 12,351 | 78,972; 27,620; 154,438 |
| Survivors' calls that failed in the 50 s before the declaration; after it | | 502,889; 529,380 | 154,261; 332,373 |
| Reads of the sweep that failed | 21,686 | 973, after repeats | 2,143, after repeats |

In both, one heir's datacenter refused its own callers before the declaration too: us-west in the first, on one overloaded node, and eu-west in the second, where two nodes lost 35 and 65% to steal. Each generator's first failed read was a refusal for overload, and none said that an actor waited.
That points to no loss, but those keys are unverified.

#### What limits an heir

The last run has a profile of each node for 8 s, from 12 s after the declaration. These are nine nodes of the three heirs, which used 278 s of CPU, or 3.9 of their 8 cores.

| Work | CPU, s | Share |
|---|---|---|
| Recovering inherited actors: learning the version, the search, and writing the state | about 11 | 4% |
| Learning versions for callers of other heirs' actors | 3 | 1% |
| All wakes, of any actor | 8 | 3% |
| **Reading every placement after the operator's release** (`home/late.go: stopUntold`) | 20 | 7% |
| **Reading records of copies:** the sweep for orphans; the holder's own sweep; inventories | 7; 6; 2 | 5% |

**So an heir is limited by its pacing, and not by the cost of its work.** It spent three times as much on scans as on recoveries. No count of actors was saved, so the rates here are arithmetic.

1. **The inventories came too late.** Six nodes were still reading theirs, some 8 s after the takeover. So 47% of the recoveries' time was spent on answers from other datacenters, and about as many still searched. A scan of a table that is written all the time is slow, and this one shares a budget with the others.
2. **The window of 64 does not fit a search.** With two commits it lets through 500 to 1,500 actors a second. With a search of 0.3 s it lets through about 200, and a leader needs about 800. We had not seen that coming. It may be why more of these calls failed than in the run before, but the machines differed too.
3. **A leader whose writes queue for 80 ms takes 4 at a time,** which is 10 to 100 a second. Where a datacenter refuses calls for reasons of its own, that probably lasts. So the floor of headroom has come back, for fewer shards.

An heir is chosen for its copies, and not for its room. The fourth survivor was nobody's heir, had the most idle cores, and spent 1.1 cores of each node on `stopUntold`.

### Other findings

- In a brownout with its declaration only 14 s after the loss, 712 calls failed for 16 s. That fits copies that [wait 30 s for receipts](bugs/recovery-waits-for-receipts.md), but we did not trace it, or run adoption beside it.
- Of 2,669 fresh seeds, one failed: 459386957563168159, on the first merged build. The checker took a read between two restores for the counter's base. That actor had met no takeover, and its answers were right.

## What it costs

- **Calls wait while it is pending,** for three round trips and their commits.
- **Actors no longer follow their first caller.** If a lost datacenter's users reconnect far from the heir, each call crosses the wide area until the actor is moved.
- **Actors that never saved are recovered too,** where adoption left them alone until they were called. Until the heir's sweep has come to one, the loss of the heir would leave it [held](bugs/lag-hides-orphans.md). The status counts that time as lag.
- Every survivor writes each inherited binding in the end, on its budget.
- The function that makes the version is now a format. A release that changed its result would split the datacenters.

## What followed

The scans have since gone, and the window with them: see [how fast an heir may go](an-heirs-pace.md), which also lists what still stands in the way.
