# Declaring a loss without consensus
<!-- topic: The protocol -->

## The problem

A declaration of loss was a version of a reserved key, decided like any binding. A shard that is rejoining casts no vote, and it was waiting for the very datacenter
that was gone. With three datacenters, one gone and one restart, `declare-lost` failed for ever. A review reproduced that. It matters more now that every power cut leads to a rejoin.

## Options

| Option | Why not |
|---|---|
| Let a rejoining shard vote on that one key | It has not finished its survey, so it may contradict a vote that it has forgotten. Two values could be decided. |
| Also pass when every other datacenter agrees, rejoining or not | This was the first plan. With two of five gone, "every other" includes the second, so it deadlocks again. It also keeps two ways to declare. |
| **No consensus** | Chosen. |

The first two lost on paper. The question that settled it was what consensus had been agreeing on. A declaration says "lives before n are lost". Two such statements never conflict:
the higher includes the lower. So it can be a number that only rises, which any shard may repeat to any other. Consensus had given it two more properties, and a poll gives both:

- **A minority cannot declare.** A shard saves the number only once a majority has reported that it does not hear the datacenter, and nobody in reach does.
  A leader reports only after listening for 2.5 s. Otherwise survivors that had all just restarted would take a live datacenter for a silent one.
- **One disk cannot forget it.** The operator is answered only once a majority has saved it.

The number now travels in every Renew and Survey. That removed the reserved keys, the state in which a shard waited to learn whether it was lost itself,
the rejoin's check for a declaration in flight, and the special messages that told of declarations.

A declaration that failed with "maybe" may be on one disk, and take effect when that datacenter is next heard. A claim in flight could do the same before.
At first any life could tell of a declaration. So a lost datacenter's old disks could bring back one that had failed long before, and stop a live datacenter. What a lost life says of declarations is now ignored.

## Is it safe for other keys?

Their consensus uses a declaration only to stop waiting for the lost datacenter. The explorer already let each step know any part of the declarations, so it assumes nothing of how they spread.
But it never lost a datacenter in the middle of that datacenter's own rejoin, which is now possible, as after a power cut everywhere. `declaration_test.go` adds that:
100,964 states in three scopes in `go test`, and 1,215,117 in four more in the soak, of three to six datacenters. It found no counterexample.

## A decision that vanishes with its feed

A decision is in the feed of whoever made it. If that datacenter is lost when only some survivors have the entry, nothing brought it to the others.

- **Ask a majority about each unfinished arrival** would fix moves at once, but not a missed create or destroy.
- **Put every decision in every feed** would multiply the feed's traffic by five, at all times.
- **Survey every survivor after each declaration** was chosen. Each seat records which declarations its last complete survey came after, so a new leader carries on.

At first the survey read all bindings, since a peer may have learned the missing decision at any time. We had not measured that, and [it stalled the survivors](bugs/declaration-stalls-survivors.md). It now reads only the end of the change log.
A call to the actor does not wait for it: the attempt to adopt the supposed orphan finds the decision.

## Orphans

The caller's datacenter proposes the adoption as before, but may name another home, as a create may. Forwarding the request to a datacenter that runs the kind would have needed a new path through the gateway.

## A lost datacenter that is switched on again

[Two cases](lives.md) were left.

**A peer had met the replacement, but not learned of the declaration.** It took the old disks for the replacement's next life. Now every message that can introduce a life carries the declarations.

**An old node runs beside the replacement's.** When all start together the newest log wins, and an old disk's may look the newest. The store cannot know better, since the replacement's log started from nothing.
Ranking logs by their life is wrong too: within one history, a replica that has applied a later life may still have the shorter log.
So nodes compare the lives that their disks are from as the first frame of a link, and a node that has been replaced exits before either store hears from the other.
We first meant to read those lives from the store, but after a crash it shows its data only once it has replayed its log. They are kept in a small file, written within 200 ms of a change.

If an old node starts with empty ones, before any replacement has served, its data is copied to them. The shards then learn of the declaration and stop, and all those disks must be emptied. Nothing is lost by that.
