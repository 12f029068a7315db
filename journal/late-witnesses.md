# Witnesses that come late
<!-- topic: The protocol -->

A shard may rejoin while a replica or a datacenter is away, serve, and only then be shown that it had lost writes. That had four faults, each of which now has a test that failed.

| Fault | Test |
|---|---|
| An actor that had moved away in between was never told | `TestAnActorThatMovedAwayIsToldOfALateLoss` |
| Actors that were created in between were told | `TestALateLossSparesActorsThatCameAfterIt` |
| A replica's extra commits went unreported after a second takeover and a snapshot | `TestMissingDiskIsJudgedAfterSeveralTakeovers` |
| No actor could leave while a datacenter had yet to answer | The first test's case of a datacenter |

## The rule

**A loss belongs to the rejoin that went on without the writes, and affects the actors that lived through that rejoin.** A loss records the life that this rejoin began, as a range in case the witness cannot say exactly.
An actor is affected if it came before the latest such life, and had not left before the earliest. An actor that came in life G runs only in G or later, and its copy is accepted only while G serves, so it has no write from before G.

| Witness | The life that first lacked the writes |
|---|---|
| A datacenter's beat or position, or a move whose copy is missing, from a life L before the last one served | L + 1 |
| The same from the last life served, or a host, or an empty disk | The rejoin that reports it, so every actor is affected |
| A replica with commits of epoch E | The first that was served in a later epoch. `Progress.rejoins` keeps the last 32, each with the date of its disks. |
| A refused life, or a forgotten vote | Any since the oldest survey that is unanswered |
| A replica whose epoch is not known | Any |

The first row assumes that the lost history ended in L. Had it finished another rejoin, a quorum would have met that life and refused it to the old disk, which is the fourth row. Several witnesses widen the range, and never narrow it.

The store passes a replica's epoch to the leader in memory only. It is unknown after a restart, if two reports differ, or if another leader recorded the loss, and every actor is then told.
An earlier report stands in for that only if it reaches back to the first takeover on record.
The store records one loss for each Raft term, so a leader that has recorded a known epoch moves to another term. A second replica then makes a second report, unless it entered the epoch in the moment before that.
Two replicas can be left out in that way only if an operator has vouched.

## Actors that have left

A binding lists its actor's *stays*: for each earlier home that rejoined while the actor was there, the lives in which it came and left. Most bindings have none, and none has more than one for each datacenter.
Every Renew carries all the late losses that its sender knows of, so a datacenter that was cut off or emptied learns them from any other. That list is never trimmed. Each entry takes a real loss, and about 40 bytes.

A home marks an actor for a late loss within one of its stays just as for a loss of its own: before it is woken, moved or backed up. Three things make that happen exactly once.

- A record under the actor's key says how many late losses were known at its last mark here. It is written in the same batch as the mark.
- A move takes the stays as of the mark, before the first page is read. A loss that is learned during the copy is therefore marked by the next home.
- An actor that is running is stopped. The home searches its placements in pages, and repeats that until a pass finds none. It saves that it has finished, so a new leader takes the search up again.

| Option | Why not |
|---|---|
| Refuse moves until the witness returns, as we did for datacenters | A machine may never return. The refusal is gone. |
| The old home tells each actor that left | It must then follow each through further moves, and outlive its own loss. |
| End every session of the new home's shard | It needs no search, but stops every actor in every datacenter for one home's loss. |
| Compare wall-clock times of departure | Clocks need not agree, and lives give the exact answer. |

## A replica that missed several takeovers

A replica compared its last commit with the base of the present epoch only. After a second takeover that base is from a later epoch, and always looks newer. An append would have shown the difference, but a snapshot does not, and a node whose place has been filled gets neither.

Each replica now keeps the base of every epoch in the shard's history, up to 256, and gives them to a replica from another epoch. That one finds the base for the epoch of its last commit. If there is none, the history has nothing of that epoch, and it reports a loss.
The list has a record of its own in the log, since the hard state is written again with most entries. This replaced the case in which a running replica reported a loss before it had entered the next epoch.

The first version kept no list for a shard's only replica, but still consulted it. After two crashes in a row that replica erased itself (seed 36283883717859). A log that ends at the base is now never taken to have diverged.

## The last write

A disk that returns with an entry beyond the base, and no record that the entry was committed, reports nothing. No design can report it without either false reports or a slower write. Take two runs, in which A leads and C is down.

1. A syncs an entry, and the power fails before B has it. Nobody is answered.
2. B syncs it too, A answers the caller, and the power fails. B's disk then goes back to just before the entry.

In both, B and C go on without A, and A returns later. All three disks are the same in both runs, unless A syncs once more between the commit and the answer. If the host has restarted, so is all memory.
The first run is what most power cuts under load look like, and reporting it would tell every actor of the shard of a loss that did not happen. The extra sync would be in the path of every write.
The same holds for a follower, since a leader sends an entry before it has synced it. The window closes with the next batch, which an idle leader writes within 250 ms.
