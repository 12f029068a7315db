# Time lost to a node that dies, freezes or restarts
<!-- topic: Speed -->

At [full size](full-size.md) a killed node cost a call up to 1.54 s and a frozen one 2.5 s, against a target of 1.5 s.
We followed each wait to the timeout that ended it, and looked for an event that could end it sooner. **No timeout was shortened.**

`berth bench` now prints, for the start and the end of each fault, the slowest call over its floor (`turns` in the JSON).
Destroys and moves are left out: after a change of leader they wait two seconds for leases, and had hidden the calls.

## What waited, and what ends it now

| Wait | Was ended by | Now |
|---|---|---|
| A killed leader's shards | 700 ms of silence, and 100 for each rank | its connection closing |
| A request with no leader to go to | a backoff of up to 200 ms | the change of view |
| A reply sent into a cut that only the asker had noticed | 2.5 s of patience, after 0.7 to notice: the 3.3 s that we had seen | the reply retraces its request's way |
| Requests at a node that stops | the connection closing, and then the client's failover | the node finishes them |
| Requests at a node that has just started | its links coming up | clients send only to leaders |
| A claim that the last leader had under way | 650 ms, and 150 for each rank | the new leader recovers it at once |

A lost node's shards also all went to the next node, which then led 11 of 16. They now go to both: 8 and 8.

**Two followers hear of a kill at the same moment.** If both simply stand, they split the vote: 5 of 24 simulated kills took 10 or 11 ticks.
So a follower with the longer log, or else the better rank, answers a pre-vote by standing itself. All 24 then took at most 2, with packets that take up to a fifth of a tick.
A closed connection cannot unseat a live leader, because the third replica still hears it.

**Clients follow leaders.** We first thought of a "leaving" and a "ready" frame. Telling clients which shards a node leads does the work of both, and gateways already had that.

## A peer's return no longer ends a term

The [rejoin rule](store-rejoin.md) raises the Raft term, so every shard that a returning node holds got a new leader: the same one, with cold caches and no freshness leases.

On paper we tried rejoining within the term. That needs the leader to forget the replica's progress, which etcd/raft has no call for, and a late acknowledgement
from before the restart would undo it. So the rule is untouched, and the store hides the election instead (`store/tenure.go`). A leader that steps down and hears
from no other holds its caller's batches for up to half a second. If it wins, its log is as it left it; a leader Elected meanwhile would have committed an entry
that a winner must have; so there was none, and the term goes on.

At first that election needed the newcomer's vote, since the third replica stayed loyal to the very leader that was asking. One run stalled for 0.9 s at a rejoin,
which made us look, though it may have had another cause. A pre-vote from one's own leader now ends the loyalty.

## Figures

All are from a busy 32-core machine, where threads waited over ten times as long as they ran. Read them as pairs, which ran at the same time, once each.

    berth bench workloads/failover.json --scale 0.01    # and restart.json; both with a tenth of the population

| Slowest call, ms over its floor | Before | After |
|---|---|---|
| A node is killed | 1,154 | 800 |
| Two are, in two datacenters | 1,131 | 358 |
| They come back | 946, 325 | 872, 215 |
| A node is frozen | 970 | 846 |
| A host is killed or frozen | 2,957 to 3,332 | 3,013 to 3,074 |
| A node stops cleanly | 263, 427, 322 | 178, 202, 208 |
| It comes back | 672, 318, 1,351 | 267, 236, 1,732 |
| A host stops cleanly (nothing was changed, so this is the noise) | 247, 145 | 354, 94 |

Nothing failed. Of the 800, the dying process took 290 ms to close its sockets. In a shorter run at a quieter moment, a killed node's shards had new leaders 9 to 19 ms after its connections closed, and a handover took 3 ms.
The slowest calls were then 264 ms for a kill, 980 for a freeze and 122 for a clean stop. A kill costs more than the election only for calls abroad that were
under way: the client must learn which actor they can have reached, and call again. Whether a clean restart stays under 100 ms needs a quiet machine.

## A new leader at full size

On 20 machines a frozen node still cost 2.3 s, and two killed ones 3.6 s, though leaders were elected in time. The timeline of `machines-failover.json` shows a backlog and not a timeout:
calls that fell due well after the election still waited 0.4 to 1 s. Small clusters never showed it, so we gave one leader a store of full size, grown in no order as a node's is:

    go test ./internal/shard -run - -bench TakeOver -benchtime 10x -cpu 8

| 2.5 million bindings, 600 hosts; ms, on a busy 32-core machine | To start | For a second's calls (4,000) |
|---|---|---|
| As it was | 101 | 212 |
| Dead votes swept | 3.6 | 213 |
| And reads made side by side | 2.5 | 114 |

- **Every create leaves a deleted vote**, and a new leader's scan for live ones stepped over all that no compaction had reached. It did so at each clean handover too.
  A leader now clears that table every 10 s, and writes the live votes again in the same batch. A scan passes a cleared range at once.
- **A new leader has nothing cached.** Each call read a binding and a placement, one after another on its one thread: 86% of its time. A turn of 64 frames or more now makes those reads on four threads first.
  That is the same reads, and smaller turns pay nothing.

**Neither has been tried on the 20 machines**, whose cores are slower and whose block caches are colder than this benchmark's.

We also suspected the heartbeats that 600 hosts send to each new leader. By our count they are a few percent of a second's packets, so we left them.
With four nodes in each datacenter and 300 hosts in one, at scale 0.04 on a busy machine, a freeze then cost 1.27 s and two kills 0.46 s.
Three seconds after the frozen node's thaw, calls to those hosts stalled for up to 1.1 s. They shared one process, and we did not find the cause.

## Is a clean restart under 100 ms?

We still do not know. The 219 to 474 ms of `results/restart.json` is not all the restart's: a host's *return*, which stops nothing, shows 414 and 422 there.
A call to an actor that is being moved waits for the copy and the decision, which is two wide-area round trips, and there are 22 moves a second at scale 1.
`workloads/restart-calm.json` has a control with moves, one without, and then the restarts without. On a busy machine its controls alone gave 195 and 316 ms, and the restarts 90 to 492, which says nothing.
In the logs of the run above, a stopping node's shards had their new leaders within 15 ms.

## What we did not fix

A frozen node and a lost host [cost less now](silent-hosts.md).

- **A frozen node's 2.5 s** did not appear at this scale, before or after: it was about 1 s. We suspect the backlog that fell on one cold successor, and have not shown it.
- **The partial cut's 3.3 s** did not appear either: 0.7 to 0.9 s both ways. `TestAReplyRetracesItsRequest` has the race that adds up to it.
- **The cut-off datacenter's 600 ms** was not at the start of the cut, as we had believed, but in the ten seconds after the heal: see the phases of `results/machines-cutoff-before-dbce2c6.json`.
  Ten seconds of retries then arrive together, with no cached routes. At scale 0.01, before these changes, the last failure came 0.9 s after the heal and the slowest call took 1.2 s.
  We changed nothing there. At the start of a cut a call abroad now asks its shard 5 times before it is refused, not 26.
- **A stall of up to 1.7 s** comes a second or two after a node starts, before and after, in the busier runs. It may be the catch-up, or only the want of cores. We did not find out.
- **A flapping view repeats attempts.** With a datacenter's three nodes frozen for all but 40 ms at a time, a request was repeated about ten times. Before a node ran on one thread,
  a starved datacenter could stay down for as long as the load lasted, with these changes or without; one `failover.json` failed 26,480 operations so, with them, while its pair failed 3.
  On one thread it recovered within a second, in the one run that we made.
