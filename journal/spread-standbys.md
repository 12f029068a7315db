# Spreading a home's standbys
<!-- topic: The standby copy -->

## The problem

Every shard took the nearest datacenter for its standby. Of the benchmark's five, us-west was the nearest to two and ap-northeast to none.
[At full size](first-runs-at-full-size.md) us-west's nodes wrote 90 MB/s, beside 31 to 60 elsewhere, and it failed most in every run. A lost home's recovery also fell on one datacenter, which in [a prototype](takeover.md) failed 5,843 operations where spread standbys failed 2.

## Which datacenters

A replicated write takes a round trip to the standby, so each farther one costs time. This table is arithmetic, from the benchmark's round trips and its shares of the load (28, 18, 18, 18, 18). A datacenter's load is its own writes and the copies that it takes.

| The shards share those within so much of the nearest | us-east | us-west | eu-west | eu-central | ap-northeast | Homes that are spread | A replicated write goes further by at most |
|---|---|---|---|---|---|---|---|
| 0 ms, as before | 46 | **64** | 36 | 36 | 18 | 0 | 0 |
| 30 ms | 46 | 45 | 45 | 45 | 18 | 1 | 25 ms |
| **40 ms** | 46 | 45 | 45 | 36 | 27 | 3 | 35 ms |
| 55 ms | **60** | 32 | 41 | 41 | 27 | 5 | 50 ms |
| Any | 46 | 39 | 39 | 39 | 39 | 5 | 110 ms |

Going further does not lower the highest load, and can raise it, since the most central datacenter is also the busiest. A home with only one near neighbour still has one standby, and that is also where its callers are best served after a loss.

**Two streams for each shard,** a near one for replicated kinds and a far one for the rest, would spread everything and cost replicated kinds nothing. It was not built. A watermark, a holder's name and a partial holder's announcement each speak for a whole namespace,
and a deploy can move a kind from one stream to the other. It would leave the highest load where it is.

## Which shard takes which

Shard *n* takes the *n*-th of the near datacenters, in turn, so 16 shards are as even as they can be. Rendezvous hashing moves few shards when the set changes, but is lumpy with so few.
Taking turns would move most of them at each change, and so just after a loss. So a stream remembers the datacenters that have had their share, and only another can draw it away. A lost standby's shards are then the only ones to move, and a newcomer takes only its own share.
Nothing is evened out while a datacenter is out of reach. A stream of release 0.3.0 remembers none, so an upgrade needs no step of its own.

## The handover

A change of standby used to end one stream and then seed the next. The old holder kept its copies, but they stood still. An actor that wrote had to be sent whole before any of its writes was safe, and its replicated calls waited for that.
So only a shard of under 16,384 keys was allowed to leave a standby that worked, however slow that was. An upgrade would have put nearly half of all shards in that state, for as long as their seedings took.

Now a second sender seeds the successor while the first goes on. It takes over once it has passed the last watermark that the old standby was sent, and those stand still meanwhile, since other datacenters take the highest for the present one.
The home releases none of a successor's copies, though its holder may ask. An election goes on with the seeding. A standby that is lost, evacuated or long silent is still replaced at once.

| With the standby's round trip raised from 40 to 540 ms, and another at 70 (one run, on a shared machine) | p50 | p99 |
|---|---|---|
| Replicated writes before | 74 ms | 87 |
| In the first 20 s | 77 | 556 |
| From then on | 75 | 86 |

**A mistake.** The successor was first a field of the stream's own record. The unit tests and the simulator passed, and every real node died at its start: the code that weighs messages does not allow one that contains itself.

## What it costs

- Two thirds of us-east's replicated writes take 10 or 25 ms longer, and half of us-west's and eu-west's take 35.
- During a handover each write is copied twice, and the shard takes half as much memory again for copies. All the shards that move after an upgrade do so together, paced only by the budget for background work.
- A home and *any* of its standbys that are lost together lose some copies, where before only one pair did, and lost all.

## What is left

- Shards are counted, and not weighed. The choice knows nothing of a datacenter's size, or of what other homes send it.
- A standby that was replaced after ten minutes of silence does not get its shards back.
