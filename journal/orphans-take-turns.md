# Requests for a lost home's actors take turns
<!-- topic: The standby copy -->

## The problem

At [full size](third-runs-at-full-size.md#a-lost-datacenter), a declared loss refused 43,000 or more of the survivors' own calls, and about as many under [three ways of pacing the heir](an-heirs-pace.md#who-comes-first). So we read the saved runs again, node by node.

| Run | Refusals in 8 s: the worst node; the next; all others | The worst node's cores before the declaration, % busy | Actors that it inherited in those 8 s | Attempts that it put off for room | Its own callers' requests |
|---|---|---|---|---|---|
| With no window | 75,249; 3,357; 1,090 | 78 | 5,102 | 30,154 | 94,224 |
| Paced at a crowded gateway | 52,172; 13,927; 151 | 82 | 14,065 | **63,964** | 81,666 |
| Paced at every survivor | 61,634; 1,685; 4,224 | 84 | 5,440 | 39,887 | 113,791 |

It was eu-west each time only because its worst node was the cluster's. That node's commits took 0.3 to 0.7 s for about 3 s, on all of its shards, with no slow sync. It then refused nearly every call.

**In the second run it began to refuse when it had inherited only 1,284 actors, and had put off 21,000 attempts.** Nodes with more room had inherited up to 6,000 by then, and refused nothing.

There were two causes. **What kept the node behind was [its log's buffer](bugs/large-frames-keep-a-store-behind.md),** which we found only once the other had gone.

**What pushed it there was probably the pacing itself.** Each call that was put off asked again after 0.2 to 1.6 s, so the thousands that waited made as many attempts as the node's own callers did. An attempt crosses the wide area with its body, takes a place in admission, and costs the leader a question.
The less room a node had, the more it was sent. Two things made that worse.

- A gateway that was shedding gave such calls back to their clients. Those try again after 10 ms, and each time at another node.
- Whenever the heir's queue went for a moment, all who waited came in together.

| Wrong guess | Why not |
|---|---|
| Every shard that had lost its standby seeds at once | That began at the loss, a minute earlier, and goes by the budget. Six to fourteen of a node's shards were seeding both before and after. |
| Replicated calls wait for a new standby, and hold admission | The refusals were for the leader's queue, and at one node of four. |
| A change of voters, or of leaders | No voter changed. The worst node handed over shards only after it had begun to refuse. |
| The fence doubles the calls | It does, but that is 2,200 attempts a second at every node, and most refused nothing. |

## The rule

**Such a request waits at the gateway where it came in, and only a window of them is under way** (`gateway/turns.go`). Every 200 ms the window grows by a quarter, less the share that was put off. So it holds while one in five is, and an heir with no room gets 20 attempts a second from each gateway.

Only a leader can tell which requests are for orphans. So while a gateway has a window, its questions say that they lack a turn, and its own leader sends those for orphans back. That costs a second question, inside one node.
The newest request goes first, and one with under a second left is refused for certain. A gateway is crowded at a queue of 80 ms.
Each namespace has its own window. Actors that fail over take no turns. A client that is short of room gets its call back as if across a cut, and tries twice more.

| Other option | Why not |
|---|---|
| Hold the calls at the heir | Each would fill its gateway's way there, which survivors' calls share, and would be in doubt if it timed out. |
| Tell each call when to come back | The heir's room is known only for the next moment. Times given out at its floor would lie 25 s ahead. |
| Inherit only on the budget | That falls once calls wait half as long again as usual. At full size it stood at 0.2 to 1 thread, which seeding shares. And it does nothing about the attempts. |
| Add one turn for each request that gets through, and take half a turn for each that does not | We built that first. It settles where two in three are put off, and an heir in the same datacenter would grow its window several times as fast. |
| Queue only those that were put off | New requests would come at their own rate, whatever room the heir had. |
| Oldest first | We merged that first. Where an heir stayed short of room, each request got its turn just before its deadline: at full size 49,690 timed out. A busy actor waited as long as any. |
| Crowded at 40 ms, as before | Busy machines have that much anyway. One node inherited 280 actors a second with 12,759 requests waiting, and refused nobody. |

## A cheaper wake

An inherited actor's state was read back for its wake, just after it had been written. That was 2.4 of the 11 s of CPU that the rush added to the worst node, all on leaders' threads.
A state of one page is now kept until that wake, unless anything writes to it (`states/wholes.go`). With a check added, the simulator's takeovers found it equal to the store at each of its 100 uses. Its gain was not timed by itself.

## Figures

### On four cores

`experiments/heir.sh` ran on a busy machine, with one node in each datacenter. Each row is one run, and none had a violation.
For a plain loss the two European nodes were then moved to one core, so that only they were short of room. Where users reconnect, all four cores were full before the declaration.

| Workload; scale | Build | Steal, s | Put off for room | Survivors' calls that failed | Lost actors' | `recovery_s` | `declared_recovery_s` |
|---|---|---|---|---|---|---|---|
| A loss; 0.08 | Before | 48 | 27,992 | 4,024 | 659 | 37 | 26 |
| | Turns, oldest first | 58 | 4,388 | **0** | 1,656 | 28 | 25 |
| | Newest first, and the cheaper wake | 1 | 2,615 | **0** | 826 | 4.2 | 17 |
| | The same | 821 | 6,298 | 98,464, and 61,206 before the declaration | 24,186 | 40 | 32 |
| | **And crowded at 80 ms** | 28 | 1,111 | **0** | 0 | 19 | 8.9 |
| | The same | 103 | 4,868 | **0** | 4,634 | 40 | 27 |
| Its users reconnect; 0.085 | Before | 2 | 180,261 | 23,578 | 15,862 | 26 | 17 |
| | The first window, beside a compiler | 4 | 74,171 | 6,659 | 12,448 | 32 | 25 |

Steal decides so much that only the first two rows compare well. The later builds also have others' changes to the store and the budget. The last workload was not run again with the final rule.

### Against 0.3.0, at a quarter of the peak

These ran alternately on 32 cores that did nothing else, with three nodes in each datacenter, the folders in memory, and this build's generator. `b0a394a2` has turns, oldest first, and the cheaper wake.
**They had a million actors, and not the workload's ten million,** and the declaration came 14 s after the loss. No finished run had a violation, lost a replicated write, or failed a survivor's call.

| Build | Steal, s | First answer, s | `recovery_s` | `declared_recovery_s` | Survivors' p99, ms: before the loss; failing over; declared |
|---|---|---|---|---|---|
| Target | | | 5 | 10 | Twice the first |
| 0.3.0 | 353 | Stopped after 135 s, before its report | | | |
| | 28 | 3.6 | 6.0 | 9.9 | 22; 106; 91 |
| | 40 | 3.7 | 5.2 | 5.8 | 16; 84; 57 |
| `b0a394a2` | 15 | 3.6 | **8.2** | 4.7 | 48; 49; 58 |
| | 4 | 3.7 | 4.2 | 4.5 | 46; 40; 36 |
| | 3 | 3.7 | 4.2 | 4.5 | 46; 39; 38 |

The 8.2 is 15 calls that were held up in one second, beside 17 of the survivors' own. **This build's p99 before the loss is over twice 0.3.0's,** which we did not trace. Between the failover and the declaration it was 17 to 29 ms, and against that the declared phase is about twice.

### A brown-out before the death

These are `region-brownout.json` at scale 0.04, with 200,000 actors on four cores, and the final rule. Each is one run. Neither had a violation, or failed a survivor's call.

| Declared after, s | Steal, s | `recovery_s` | `declared_recovery_s` | Lost actors' calls that failed once declared | Survivors' p99, ms: before; in the brown-out; declared |
|---|---|---|---|---|---|
| 14 | 1 | 4.0 | 16.5 | 532 | 38; 420; 29 |
| 32 | 5 | 4.1 | 4.0 | 0 | 37; 412; 69 |

The first run's failures ended 30 s after the loss. So they are almost surely copies that had fallen behind in the brown-out, and [waited for their receipts to expire](bugs/recovery-waits-for-receipts.md). That run lost 4,252 local writes.

### At full size

Each is one run, on other machines, and only the last has the log's fix. No run has that fix without turns, so what turns add to it at this size is not known.

| Build | Time stolen, % | Put off for room; inherited, in the first 8 s | Survivors' calls that failed before; after the declaration | Lost actors' calls that timed out; failed in all | `declared_recovery_s` |
|---|---|---|---|---|---|
| Oldest first (`0a6bae04`) | 24 | 29,641; 60,859 | 96,419; 122,136 | 49,690; 147,404 | 55 |
| Newest first, at 80 ms (`5fcc0122`) | 11 | 12,558; 95,532 | 72,294; 123,847 | 27; 18,129 | 55 |
| **And the log's buffer** (`d49ac3f5`) | 18 to 29 | 18,604; 104,943 | 42,358; 6,874 | 5; 2,390 | 52 |

In the first, us-west lost up to 59% of its time, and refused its own callers before any fault. In the 16 s that were sampled the European nodes refused nothing, though each datacenter there had only three that led shards.
In the second, one node of eu-west refused 60,674 requests in the first 8 s, in which it inherited 2,939 actors and put off 3,232 attempts. **So the storm had gone, and the refusals had not.** That run's profile showed the log's buffer.

**In the third, the heirs' callers had under a hundred refusals.** Nearly all that failed were at ap-northeast, which is no heir. It had begun to refuse before the declaration, and stopped 6 s after it. One busy actor's calls also timed out, from 11 to 24 s after it.
Nearly all of the lost actors' failures were over 12 s after the declaration.

**Both figures still miss: `recovery_s` was 108.** The rush held up to 3,900 of the survivors' calls a second for over a second, 5 to 12 s after the declaration. Later bouts held up all kinds of calls alike, on machines that lost up to 56% of their time. The survivors' p99 was 0.5 to 0.9 s in every phase.

## What it costs

Where a node has no room, the lost home's actors now bear all of that. The window starts at four, so an heir with room takes a second or two longer over the first rush.

## What was left

- **Adoption is not behind an interface, and none of it was deleted.** Failovers, exceptions and takeovers that are called off need it, and not only the roll from 0.3.0. That roll alone needs three tests of the cluster's version.
- [An actor that has never saved](bugs/failover-lowers-the-version.md) can still fail over to an older version. It has no copy to carry that, and an empty one was tried and passed for a lost state.
- An heir with room goes on inheriting while a neighbour, which logs those writes too, is behind. We wrote a line by which it would stand aside, as background work does (`1270fc96b`). It was left out, since the last run showed no need.
- State still has five ways to be installed.
