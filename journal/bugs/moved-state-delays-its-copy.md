# After a move, an actor's writes wait for the copy of its whole state

**Open.** Y3 allows a `local` write to be lost with its home only if it was acknowledged in the last second.

**How it showed.** In the audit's `destroyed 0`, with 60 shards on a starved machine, an actor lost writes that were 1.3 s old. It had just moved to that home, with a receipt of 300 KB.
`justarrived` was written for that, and lost writes of three actors that were 1.1 to 1.7 s old, again with 60 shards and at a load average of 95. Every actor was told, with a true time.

**The cause.** The new home's standby has no copy that a delta fits, so the whole state is sent first. A state of many pages is always background work, within the backlog's window. The actor serves meanwhile, and its writes wait behind it.

In the shards' model, with a round trip of 50 ms and no other load, the first write is copied after:

| State | With a window of 4 MiB | Of 160 KiB, as with many shards for a node's memory |
|---|---|---|
| 64 KiB | 0.16 s | 0.16 s |
| 640 KiB | 0.31 s | 0.49 s |
| 4 MiB | 1.7 s | 3.0 s |
| 20 MiB | 6.7 s | 10.7 s |

These are the same on `ca6773fd`. The default of 20 shards a node makes the smaller window more common.

**A fix** would have the new home's standby take its copy before the move is proposed, as the new home itself does. Or it could keep the deltas until their base arrives from the former home's standby.

**Tests.** `TestALargeActorsWriteJustAfterAMoveIsCopiedWithinASecond` is expected to fail. On real processes, run the audit with `-scenario justarrived -shards 60`.
