# Requests for a lost home's actors take turns
<!-- topic: The standby copy -->

## The problem

At [full size](where-the-time-goes.md#a-lost-datacenter), a declared loss refused 43,000 or more of the survivors' own calls, and about as many under [three ways of pacing the heir](an-heirs-pace.md#who-comes-first). So we read the saved runs again, node by node.

| Run | Refusals in 8 s: the worst node; the next; all others | The worst node's cores before the declaration, % busy | Actors that it inherited in those 8 s | Attempts that it put off for room | Its own callers' requests |
|---|---|---|---|---|---|
| With no window | 75,249; 3,357; 1,090 | 78 | 5,102 | 30,154 | 94,224 |
| Paced at a crowded gateway | 52,172; 13,927; 151 | 82 | 14,065 | **63,964** | 81,666 |
| Paced at every survivor | 61,634; 1,685; 4,224 | 84 | 5,440 | 39,887 | 113,791 |

It was eu-west each time only because its worst node was the cluster's. That node's commits took 0.3 to 0.7 s for about 3 s, on all of its shards, with no slow sync. It then refused nearly every call.

**In the second run it began to refuse when it had inherited only 1,284 actors, and had put off 21,000 attempts.** Nodes with more room had inherited up to 6,000 by then, and refused nothing.

**The cause was the pacing itself.** Each call that was put off asked again after 0.2 to 1.6 s, so the thousands that waited made as many attempts as the node's own callers did. An attempt crosses the wide area with its body, takes a place in admission, and costs the leader a question.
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
Each namespace has its own window. Actors that fail over take no turns. A client that is short of room gets its call back as if across a cut, and tries twice more.

| Other option | Why not |
|---|---|
| Hold the calls at the heir | Each would fill its gateway's way there, which survivors' calls share, and would be in doubt if it timed out. |
| Tell each call when to come back | The heir's room is known only for the next moment. Times given out at its floor would lie 25 s ahead. |
| Inherit only on the budget | That falls once calls wait half as long again as usual. At full size it stood at 0.2 to 1 thread, which seeding shares. And it does nothing about the attempts. |
| Add one turn for each request that gets through, and take half a turn for each that does not | We built that first. It settles where two in three are put off, and an heir in the same datacenter would grow its window several times as fast. |
| Let new requests go first, and queue only those that were put off | They take all the room that the heir has, and the queue never moves. |

## Figures

`experiments/heir.sh` ran on four cores of a busy machine, with one node in each datacenter. Each row is one run, and none had a violation.
In the first pair the two European nodes were moved to one core after the loss, so that only they were short of room. In the second all four cores were full before the declaration.

| Workload; scale | Build | Steal, s | Put off for room | Survivors' calls that failed | Lost actors' | `recovery_s` | `declared_recovery_s` |
|---|---|---|---|---|---|---|---|
| A loss; 0.08 | Before | 48 | 27,992 | 4,024 | 659 | 37 | 26 |
| | **Turns** | 58 | 4,388 | **0** | 1,656 | 28 | 25 |
| Its users reconnect; 0.085 | Before | 2 | 180,261 | 23,578 | 15,862 | 26 | 17 |
| | The first window, beside a compiler | 4 | 74,171 | 6,659 | 12,448 | 32 | 25 |

**What it costs.** Where a node has no room, the lost home's actors now bear all of that. And the window starts at four, so an heir with room takes one or two seconds longer over the first rush.
