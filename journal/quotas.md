# Quotas: counting without reading
<!-- topic: Speed -->

## The problem

A token for a prefix created 7,100 keys of 1 KiB a second, which is 20 GB an hour in every datacenter. An ordinary actor grew to 2.1 GiB. Nothing bounded either.
[Quotas](../docs/operations/limits.md#quotas) had to be exact after a crash with no scan at start, add no read of the store to a write, and cost the main job at most 0.5% of its CPU.

## Who knows an actor's size

Only the option that we chose was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The home reads each entry that a Save overwrites | A read of the store costs as much as a whole call. |
| The home keeps the size of every entry of an awake actor | Memory for each entry, and a scan of every awake actor after each election. |
| The host sends the change in size | A Save that is repeated to the next leader would count twice. |
| **The host sends the total** | |

The total is kept in the actor's placement, which a wake reads anyway, and is written only when it changes. Each namespace's sum is written once in each batch that changes it.
The simulator recounts every disk after each commit (`test/sim/usage.go`).

Receipts change with nearly every Save, so an exact count of them would add a write to each. They would also make a write that overwrites a value look like growth.
They have a count of their own, which is updated in steps of 8 KiB. Of an alarm only the name and payload count, since its token and its count of failures grow by themselves.

## Who refuses

The home cannot refuse one call: a Save merges several, and later handlers have already seen their writes. So the host refuses, when the handler returns.
The home only stops taking Saves from a host that has ignored a quota by 128 MiB. Hooks can bring an honest host there too, so the generation is then [ended and not stalled](bugs/dropped-save-hangs.md).
The first draft judged an actor by its size alone, so lowering `actor_bytes` would have stalled an honest actor whose hook then wrote one byte. It now counts growth.

## A host that lies

Checks of a single Save cannot tell a new entry from one that replaces another. So the home samples: it measures an actor with a probability proportional to the bytes that its Save claims to replace.
A fixed interval would have scanned the largest and busiest actors most. Pausing after a large scan would have told a host when it was safe to lie. So the interval grows with the actor's size, and each draw is independent.
`TestAHostThatUnderstatesSizesCannotFillTheDisk` offers 300 MiB against a quota of 8.

## Adding up

Sending counts through shard 0 would have made every create depend on it, and dividing a quota among shards would refuse a namespace that has room. So each node tells every other.
That is done once a second, and every 20 ms only for a namespace that is near a quota. Creates in flight count too, or all that start within one wide-area round trip would see the same room.
With `actors=100` and five datacenters each creating one after another, three runs made 101, 102 and 103 (`TestTheQuotaOnActorsHoldsAcrossDatacenters`).

A destroy must free an actor, but its tombstone stays for good. Counting tombstones as actors would have let nobody out of the quota, so they have their own, `keys`.

## What it costs

The machine was too busy to compare two builds to within 0.5%, so we took a profile of nodes and hosts during `workloads/peak.json` at a scale of 0.015, and added up the new functions.
They had about 0.6% of the samples. The largest part was a check, 50 times a second, for urgent reports. It is now one atomic flag, and the share is about 0.4%.
That leaves out the bytes that the reports and the larger records add to the network and the store.
