# After a move, an actor's writes wait for the copy of its whole state

Y3 allows a `local` write to be lost with its home only if it was acknowledged in the last second.

**How it showed.** In the audit's `destroyed 0`, with 60 shards on a starved machine, an actor lost writes that were 1.3 s old. It had just moved to that home, with a receipt of 300 KB.
`justarrived` was written for that, and lost writes of three actors that were 1.1 to 1.7 s old, again with 60 shards and at a load average of 95. Every actor was told, with a true time.

**The cause.** The new home's standby has no copy that a delta fits, so the whole state is sent first. A state of many pages was always background work, within the backlog's window. The actor serves meanwhile, and its writes waited behind it.

In the shards' model, with a round trip of 50 ms and no other load, the first write reached the standby after:

| State | With a window of 4 MiB | Of 160 KiB, as with many shards for a node's memory |
|---|---|---|
| 64 KiB | 0.16 s | 0.16 s |
| 640 KiB | 0.31 s | 0.49 s |
| 4 MiB | 1.7 s | 3.0 s |
| 20 MiB | 6.7 s | 10.7 s |

These are the same on `ca6773fd`. The default of 20 shards a node makes the smaller window more common.

**The fix.** The former home keeps the state that it has handed over, so a delta fits there at once, whatever the size. From 4 MiB on, an actor's Saves already went there until the standby had the state (`standby/send_arrival.go`).
So the table's last two rows lost nothing, and the gap was the states between a page and that size. It now applies from 64 KiB.

A state of up to 8 MiB that has answered writes behind it is also no longer background work, so the standby itself has 4 MiB within a second. With a small window it still takes longer, and only the former home has the writes meanwhile.

**Not done:** a larger window for nodes with many shards. It would help by a factor, and take more memory than its share.

**Tests.** `TestALargeActorsWriteJustAfterAMoveIsCopiedWithinASecond`, and `TestAWriteJustAfterAMoveIsCopiedToTheFormerHomeWhateverTheSize` with a mutant. The audit's `-scenario justarrived -shards 60` has not run since.
