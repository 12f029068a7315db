# The rules for a late copy stalled a failover

**Found by** timing the cost of other fixes: `docs/measure.sh region-loss 0.25`, on 32 cores that did nothing else.

**How it showed.** Calls to kinds that fail over were prompt after 19.8, 5.2 and 14.9 s, against 5.2 to 5.3 s in release 0.2.0. After the declaration 43 to 594 calls timed out, against none.

**Causes.** Neighbours are each other's standby. So the datacenter that holds a lost one's copies, and adopts most of its actors, has usually lost its own standby too, and its sender's queue fills.
Any work that makes its Saves wait 40 ms then [cuts the adoptions](../recovering-with-no-room.md) of every datacenter that asks it.

1. Before it [slows writers](overload-starves-the-copy.md#slowing-the-writers), the sender looks for a late actor that awaits recovery (`1853e4fa`). It asked that of each one in its queue, four times a second, on the leader's thread.
   For an adopted actor that sleeps, asking reads the store, and a queue has up to 32,768.
2. Saves that had found no place in that queue counted as [overdue](new-actors-outrun-the-copy.md) until the next standby's whole seeding had ended (`f46d96ac`).
   So from the declaration on, the seeding could take half of the leader's time, congested or not, just when the most orphans are called.

**Fix.** A queued actor remembers that it awaited recovery when it was last to be sent, or when it arrived, and only such an actor is asked about again. Whether it may be sent is still asked every time.
A seeding does not inherit the Saves that its last standby missed. One that is late or finds no place during the seeding is overdue as before.

**Cost.** After a lost standby a seeding has the pace that it had in 0.2.0. No format changes.

**Tests.** In `internal/shard`, `TestTicksDoNotAskWhetherEachQueuedActorAwaitsRecovery` counted 10,000 questions about 500 actors in 5 s before.
`TestSavesThatALostStandbyMissedDoNotHurryTheNextOnesSeeding` had 1,748 actors copied in half a second, and now has 701.

## Figures

On seven cores of a busy machine, with 300,000 actors, one shard and scale 0.07, and the declaration 35 s after the loss. No queue overflowed there, so this shows only the first cause.

| Build | 99.9% prompt, s | Survivors' p99 while failing over, ms | Calls that failed once declared |
|---|---|---|---|
| 0.2.0 | 5.1, 7.7 | 71, 75 | 31, 5,157 |
| Before | 36 | 364 | 4,785 |
| Fixed | 8.0, 8.9 | 126, 86 | 28, 9 |

**Wrong guess.** No writer was slowed or refused in any of those runs: a lost standby and a seeding both excuse the lag.

**Left as it is.** Three seconds after its standby is lost, a home copies all awake actors of replicated kinds elsewhere (`home/recheck.go`), which is just when the failover begins.
In a profile of the holder's first 8 s, sending for those who wait took 0.5 s against 0.2 s in 0.2.0. To put that off would let those actors answer reads for longer with only one copy.
