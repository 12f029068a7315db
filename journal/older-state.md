# Keeping older state
<!-- topic: Exposing it, and operating it -->

A shard that found that it had lost data erased the state of all its actors. That never served the past as the present, but the price was out of proportion.
`TestAShortRollbackSparesASleeper` put the disks back by one second, in which nothing had been written, and an actor that had been asleep for 30 s lost everything.

A restore already had what was needed: an entry among the actor's state that says "this is older, and complete up to this time". A host that finds it runs the hook for lost state first, and deletes it in the same Save.
So a loss now writes that same entry, and hosts needed no new rule.

## When to write the mark

| Option | Why not |
|---|---|
| Mark every actor when the loss is found | It is a scan and a write for each of millions of sleeping actors, while the shard should be serving again. |
| Send the time with each wake, and let the host remember that it has been told | Moves and backups would have to carry it by other means, and every SDK would have a second rule. |
| **Record the loss, and mark an actor when it is next woken, moved or restored** | Chosen. A backup adds the mark to its copy, and writes nothing. |

Each placement has the number of the shard's last loss. The first idea was to use the shard's life, which the generation already implies. That fails when an operator has vouched for a shard: it then serves in a life before it is known
whether that life began with a loss. Losses and placements are on the same disks, so a second rollback takes both back together. An actor that sleeps through several losses gets the earliest time.

## Which time

The leader saves its wall clock twice a second, and in every batch that has a Save. Batches commit in order, so a disk has every write that was acknowledged before its stamp.

That is wrong for a loss that shows late. A shard rejoins while one witness is away, serves for an hour, and then hears of writes that it had lost before. Its stamp is then an hour too new.
So the directory dates each loss by its witness. For a datacenter that is exact. A replica that returns does not say which rejoin left it out, so the shard's first is taken. That may be far too early, which is safe but not helpful. [It now usually does say](late-witnesses.md).

A loss therefore has two times: the state is complete up to one, and has nothing from after the other. A backup may replace the state only if it is newer than the second.

## What is not kept

- **Connections and the outbox,** as in a restore. New posts would reuse the numbers of lost ones, and a socket would skip them.
- **The receipts of destroyed actors.** An outcome query takes a missing receipt to mean that the call did nothing.
- **Half of a move.** While the state was erased anyway, nobody needed to know whether an arrival was whole. Now the next home notes which pages it has, and erases a copy that a decided move names and that lacks any.
  A copy that is missing or not whole is itself evidence of a loss. The old home's memory of a beat is not enough, since a rejoin may go on without that datacenter.
- **The earlier copy of an actor that moved away and back** within the lost time. It is erased when the shard learns the later binding, and the actor is told that it has nothing.

## A restore over older state

Its pages are written in place, so the first one erases the older state. Had the restore then been interrupted, the actor would have started afresh with neither. Writing the pages beside the old state would need a new version of the binding for each actor.
Instead such an actor was held until a restore had finished. [It now keeps its older state](swapping-states.md).

The example `counter` starts afresh after a rollback, but should keep a count that an operator has restored. So `BackupTime` stays, and answers only after a restore. `StateAsOf` answers in both cases.

## Hosts as witnesses

The beat used to rise with every Save, and only on a shard of one replica. It now rises once in each batch that has a Save, on every shard. With five datacenters that is a record of 250 bytes and 0.7 µs for each batch, including the clock and the keyed hash.
Replies still go out with the commit, just after the host is sent the beat. To wait until it has arrived would put another hop into every write: see [what remains](bugs/spliced-state.md).

## What the simulator found

The mark rewrote an actor's placement with the number of its old session. That session had ended, so nothing ran, but the checker of holds took it for a wake. The mark now clears it.
