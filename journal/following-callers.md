# Following callers
<!-- topic: Speed -->

## The problem

An actor stays where it was made. Two users in Tokyo saw each other's strokes on a board in Virginia after 161 ms, and after a move by hand it took 9. Nothing said which actors to move, since a handler is not told where a call came from.

## Who counts

| | Verdict |
|---|---|
| The host | Not built. Every SDK would need the policy, and a host's memory ends when its actor sleeps, as those with few calls do. |
| The callers' gateways | Not built. Each sees only its own datacenter, and what matters is the share. |
| **The home's gateways, which tell the leader once a second** | Built. A call from abroad already comes through one, which knows its sender. |

The kind's wish travels in each reply, as three bytes. A mark among the host's methods was the other way, but gateways have no catalog, and would have had to count every actor's calls. Now other kinds pay one comparison.
It also follows a deploy by itself: once the hosts stop saying it, nothing is counted.

## When to move

A share over a fixed window fails actors with few calls. Of those that have four calls in 20 s from two datacenters alike, one in sixteen has all four from abroad, and it would move in some window soon.
So each actor has a cumulative sum: one up for a call from the candidate, three down for any other, and a new start at zero. It must reach 24, and have stayed above zero for the kind's wait.
Even callers reach that about once in a million calls, and an actor whose callers have all gone needs only 24. One sum serves any rate, in 40 bytes.

We did not weigh round trips. With over three quarters of the calls from one place, the triangle inequality makes the mean gain at least half of the round trip to it.
The price is that users who are split between two neighbouring datacenters do not draw an actor across an ocean.

The sum has no ceiling. So after a burst from one place, a trickle from another must first outweigh it, or wait ten minutes with no call. A test of ours tripped over that, and we left it so: a ceiling breaks on reports of different sizes.

## What is on disk

Two fields of a binding, which a move writes anyway: whether a caller asked for it, and how many of Berth's own moves in a row were returns. When the actor left each datacenter was there already.
A leader of 0.3.0 would move by hand and not pin, so nothing follows before `berth upgrade finish`.
Nor is either field written before then. At first they were, and 0.3.0 copies what it does not know into a tombstone, so a key's next actor could have been pinned for ever (`TestActorsFollowTheirCallersOnceTheUpgradeIsFinished`).

## How fast

Only the step that begins a batch of moves was charged to [the budget](background-budget.md), and that is a small part of their cost. Each move is now charged 300 µs and its bytes too. That price is a guess, and sets only the floor and the shares.
A shard had 64 moves under way, and has 32, since [a cut strands](bugs/cut-off-home-stops.md) those that it catches as they are proposed. That window went from 1.25 s to about a round trip.

## The result

With 3,000 actors that were called once a second, on four shared cores, all 2,700 whose users had gone were there after 32 s. None of the other 300 moved, and no call failed (`go run ./experiments/follow`).

With 100,000 actors and 50,000 calls a second on 32 cores, in one run, the first moved after about 50 s, once each had had 24 calls. They then went at about 1,900 a second, and **47.5% had followed when the run ended** at 74 s.
None of the 10,000 that were split had moved, and no call had failed. 
A later run went to its end, with the budget's charge and 32 moves at a time. It had three datacenters of one node and four shards, and 12,000 calls a second, on four cores of a machine whose load average was 45 (`-datacenters 3 -nodes 1 -rate 12000 -rounds 50`).
The first moved after about 200 s, once each had had 24 calls, and they went at about 430 a second. **After 421 s all 90,000 had followed,** none of the 10,000 that were split had moved, and no call had failed.

## What is missing

- A pin can be lifted only by an evacuation or a list, and a move to where the actor is already does not pin it.
- Sockets that only listen count for nothing, so a board goes to those who draw.
