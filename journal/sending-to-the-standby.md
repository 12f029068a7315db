# Sending state to the standby
<!-- topic: The standby copy -->

## The problem

Every committed Save should be in a second datacenter within a second, for at most a tenth more CPU. The home must never wait for that. A cut may last for days, and a node may lead 120 shards, so nothing may grow with either.

## What was built

[Two streams](two-streams.md) have since replaced its one queue, and its share of the leader's time.

The sender (`shard/standby/sender.go`) has no log. It keeps a table of the actors that the standby may be behind on, each with its unacknowledged Saves if they fit. Whatever it forgets is found again from the store.

| It has lost | Because | It then |
|---|---|---|
| A frame or its answer | The network, or an election at the holder | Sends the Saves again, from the revision that the holder names |
| An actor's Saves | They did not fit | Sends the state whole, or [its changed keys](catching-up-large-actors.md) |
| The actor | The table was full, or the leader changed | Scans the placements that were written since the watermark, or that name a host |
| The watermark | A new standby, [a loss at either end](restarting-a-stream.md), or a new setting | Scans the namespace's bindings, which is seeding |

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| How to send only what has committed | Build frames from all that is written, and release each after the commit of its own beat | The design queued Saves as they committed, which is a closure for each. The frame's commit also proves that this leader still led at the frame's time. |
| What a full queue drops | The Saves of the actor that did not fit, or the actor itself | The design dropped the whole queue. One large writer would then have had every actor of its shard sent whole, again and again. |
| The queue's size | A share of the node's memory, divided among its shards: 3.5 MiB each with 4 GiB and 12 shards, and 360 KiB with 120 | The design's 32 MiB for each shard is 1.25 GiB on a node that leads 40. The share came from the block cache and from commits, 1/64 each, since the plan had no slack. |
| Where the store is read | On the leader's thread, for an estimated 4 ms in each 20 | The thread for backups cannot hand a result back to a leader, and one backup would hold up every shard's copies. |
| When a frame counts as lost | When it is 400 ms old and a later one has been answered. A holder that is silent for a second gets only empty frames. | A plain timeout repeats megabytes into a link that is only slow. |
| The state of a busy actor | Read its number before and after opening the cursor, and lay the queued Saves over what that sees | Trying again until no Save falls between, as a backup does, may never end. The overlay also lets a new actor's first replicated call go in one frame. |
| Receipts whose keys Berth chose | Each is sent as a delete of its slot | Leaving it out revives the expired receipt whose slot it took. Giving each class its own slots means changing both hosts, and the first release's would still mix them. The holder skips the delete for a copy that never had a receipt. |
| Sleeping actors that await recovery | The scan passes them once, and then waits at the first | Queueing them fills the table after a wipe. Scanning again and again probes every other actor each time. |
| The nearest datacenter | The shortest time that a lease renewal took, with 5 ms counted as a tie | The cluster's description has only ranks, which say who is central and not who is near. |
| A standby that is silent | Replaced after ten minutes in which another datacenter was in reach | Counting a home's own cut would seed a new standby after every long one. |
| A call that waits meanwhile | A second sender, to the next nearest datacenter, for only those actors | It is the same type as the first. It keeps an actor for 30 s, so only the first call goes whole. |

## Figures

These are from one run each, on four cores of a machine that was busy with other work, so they show orders of magnitude. `berth bench peak.json --standby on|off` repeats them.

| | |
|---|---|
| Lag at p99, `peak.json` at 4,900 operations a second | At most 0.4 s, up to the return of the acknowledgement |
| CPU for an operation there, in two runs each | 605 and 603 µs with copying, and 601 and 610 without. At so low a rate, idle work hides the difference. |
| The sender's and the holder's own code, in the nodes' profile at 6,500 a second | 0.8% and 0.6%. The store's work for the copies is not in that. |
| After a cut of 90 s, with 12,000 actors queued in two datacenters | Under 0.4 s again within 3 s |
| After a node was killed | At most 2.3 s, for one sample |

On 32 cores that did nothing else, `43bbac4a`, which turned copying on, ran alternately with its parent: `peak.json` at scale 0.25, with 3 million actors and 20 timed seconds. None had a failure or a violation.

| Runs 1, 2, 3 | Off | On |
|---|---|---|
| CPU for an operation, µs | 204, 200, 185 | 234, 212, 210 |
| p99 above the network's minimum, ms | 19.6, 20.2, 15.4 | 34.1, 21.1, 19.2 |
| Lag at p99, s | | 0.4, 0.4, 0.4 |
| Space amplification, counting only the home's replicas as required | 2.1 | 3.6 |

The host was noisy in the first pair. Pair by pair, copying takes 15%, 6% and 13% more CPU, against a target of 10%, and p99 is higher in each, against a target of no rise. [Spreading the shards' ticks](breaking-the-standby.md#whether-the-tick-raises-p99) showed no gain on a small run.

A Save costs the sender one map lookup and an append, and one allocation for each actor that was not queued. Deltas come from arrays of 64.

## Wrong guesses

- A replicated read was answered at once if the standby had once acknowledged that state. That standby may have been destroyed minutes ago. A wait now counts on an old acknowledgement only while the standby answers.
- A waiting call dated its actor by the watermark, and so [stopped it](bugs/waiting-calls-stop-the-watermark.md).
- The sender first read the settings at its first tick. A Save that came before that left a gap in its actor's lists of keys, and the actor went whole after every election.

## A nearer standby

The standby was at first chosen once. If the nearest datacenter was slow or down in those two seconds, every replicated write of that shard paid for a longer trip from then on.
A shard now moves to a datacenter that has been 10 ms nearer for 5 s, if it has at most 16,384 keys and [16 windows of state](bugs/nearer-standby-failed-replicated-calls.md), or 64 MiB at most, which it can seed in seconds. It never returns to one that it left for taking nothing: a full disk would otherwise cost ten minutes without copies, again and again.

## A standby that becomes slow

That rule went by the shortest round trip of the whole term, which can never rise. With the standby's trip raised from 40 to 540 ms and another datacenter 70 ms away, every replicated write took 550 ms for as long as that lasted.
The directory now also keeps the shortest of the last 2 to 4 s, which includes a commit at each end. A standby is left if that is over twice another's, and 100 ms more. It is taken back once it is the quicker again.

Using only the recent figure, with the margin of 10 ms, was rejected untried: a standby that is merely busy would be left, and the seeding would add to the load. A large shard still keeps a slow standby.

## What is left

- A seeding's place in its scan is kept only in memory. An election starts it again, which costs a probe for each actor, and no state. A shard probes about 5,000 a second, so one with a million actors needs 200 s with no election.
- A large shard chooses its standby once. If the nearest datacenter was down then, a farther one stays the standby.
