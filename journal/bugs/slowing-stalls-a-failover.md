# The rules for a late copy stalled a failover

**Found by** timing the cost of other fixes: `docs/measure.sh region-loss 0.25`, on 32 cores that did nothing else.

**How it showed.** Calls to kinds that fail over were prompt after 19.8, 5.2 and 14.9 s, against 5.2 to 5.3 s in release 0.2.0. After the declaration 43 to 594 calls timed out, against none.

**Two causes were fixed, and the regression was [still there](#still-open).** It was [traced later](../callers-first-after-a-loss.md).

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

## Still open

The first case ran three times again on 32 cores, with both fixes and [the places for kinds that fail over](declared-orphans-starve-failovers.md). None had a violation, lost a replicated write, or failed a survivor's call.

| Build | 99.9% prompt, s | Survivors' p99 while failing over, ms | Calls that failed after the declaration |
|---|---|---|---|
| 0.2.0 | 5.2, 5.3, 5.2 | 81, 161, 74 | 0, 0, 0 |
| Before | 19.8, 5.2, 14.9 | 127, 155, 221 | 43, 164, 594 |
| `b1142209` | 28.5, 12.3, 16.5 | 1,144, 252, 259 | 49, 38, 24 |

The first of the new runs was disturbed before the loss already, with a p99 of 210 ms against 23. The builds did not run alternately. So fewer calls time out, but the failover is no quicker, and may be slower. The rest was not traced, and no test shows it.

**To try next,** each at this size, since the small runs did not foretell it:

- Three seconds after its standby is lost, a home copies all awake actors of replicated kinds elsewhere (`home/recheck.go`, `85cfe146`), 256 at a time for each shard and ahead of all else. That is just when the failover begins, and on the holder.
  In a small run's profile of the holder's first 8 s, sending for those who wait took 0.5 s against 0.2 s in 0.2.0. It could yield to adoptions, but those actors would answer reads for longer with only one copy.
- A sender counts as behind for as long as its standby is lost, so its detours read the store with the larger share, congested or not.
- The places for kinds that fail over were not timed by themselves.
- In all three runs the last timeout came 59.1 s after the declaration, at the very end. That suggests particular calls, and not a lottery.
