# Each move started the wait for a vanished socket's close hook again

When a socket's node vanishes, its actor's close hook should run about 15 s later. Each move of the actor meanwhile started a wait of 12 s again.
An actor that kept moving more often than that listed the dead connection, and did not run the hook, until it stayed somewhere. No data was lost.

**How it showed.** The audit's `losses 1`, at `8e363428` with seed 596816641, failed W5 for six sockets of one actor. It moved four times after they had ended, its shard then changed its leader, and the run ended 11 s later.
A script on real processes then killed a socket's node, and moved the actor every 6 s for 51 s. The hook ran after 63 s. That of an actor which was not moved ran after 14.8 s.

**Cause.** A party is one gateway's sockets to one actor. A home sweeps a party, which closes its connections, once nobody has followed the outbox for it for 12 s.
Only the leader's memory has since when (`shard/outbox/outbox.go: review`), so a new home counts from the actor's arrival.

**What was tried.** The first page of a move's copy carried how long each party had been absent, in a field that an older node would ignore. The new home swept after the rest of the 12 s, but no sooner than a minimum wait after the arrival.
With a minimum of 3 s, the script's hook ran after 15.7 s. But the change also swept live sockets, which are kept today. These are the results of the tests below:

| Minimum wait | Vanished node, a move every 6 s | Live gateway, cut off from both homes, a move every 6 s | Live gateway, 0.6 s from both homes, a move every 0.5 s |
|---|---|---|---|
| None | swept | **swept** | **swept** |
| 3 s or 5 s | swept | **swept** | kept |
| 7 s, or today's 12 s | **not swept** | kept | kept |

On real processes, a socket's node was also frozen for 25 s while its actor moved four times. Today that socket stays open. With the change it was closed with 1012, and its hook ran.

A gateway hears of each move from its own datacenter, and then gives the new home another 10 s. No home hears from it meanwhile, so a home cannot tell it from one that has vanished, whatever the minimum is.
P8 allows those closes, since the node has had no way to the home for 12 s. But they would end working sockets in order to shorten a wait, so the change was undone.

| Other option, not built | Why not |
|---|---|
| Sweep before the move | No party is due by then, if the actor stays for less than 12 s. |
| Hold the move until each absent party has followed or been swept | The move can outlast its request. It also closes a socket whose node is cut off only from the old home, which the move would have saved. |
| Have a gateway vouch for its parties by way of other datacenters | It needs new messages, and a frozen node's sockets would still be closed. |

**Fix.** There are now two bounds (`shard/outbox/absence.go`). Each home still waits its 12 s, but a move carries each absence along, and a party that no home has heard from for 36 s in all is swept.
So every socket in the table above is kept, and a hook is late by 24 s at most.

**Cost.** A live node that reaches none of the actor's homes for 36 s loses its sockets. `Copy` and `Arrival` have one more field. An older node drops it, and an election forgets it, and the count then starts again.

**Tests.** `TestMovesDoNotPutOffTheSweepOfAVanishedNodesSockets`, in `internal/shard`, failed before. `TestALiveSocketOutlastsMovesThatItCannotFollow` has the two live gateways, and passes.
