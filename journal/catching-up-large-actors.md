# Catching up a large actor's copy
<!-- topic: The standby copy -->

## The problem

The sender keeps Saves only in memory. An election loses those of the last third of a second, and a cut soon overflows them. The state then goes whole. For a large actor that is slow, and if it writes more meanwhile than the queue holds, the copy is behind again when it arrives.
In `TestALargeActorThatOutrunsTheQueueIsSeeded`, 30 MiB under 1 MiB of writes a second with a queue of 1 MiB, whole copies alone were still 6 s behind after 20 s.

## What was built

Each Save of a state of more than a page also stores the list of keys that it wrote. To catch up, the sender follows the lists from the holder's number to its own, and sends the values of those keys as one delta in pages (`shard/standby/send_lists.go`).
If a list is missing the state goes whole, from one cursor, and the lists then cover what was written meanwhile.

## Options

| For the lists | |
|---|---|
| Keep each until the standby acknowledges it | The design's. It is a delete for each Save, and more after every election, move and destroy. Bounding them in a cut takes a running total on disk for each actor. |
| A ring of slots for each actor | No deletes, but the space is never given back. |
| A mark for each changed key | It grows without bound for an actor that uses its keys as a queue. |
| Sets of keys in memory | They do not survive an election. |
| **File them by periods of 30 s, and erase whole periods** | Chosen. Nothing else has to know of them. A shard keeps the periods that its lag needs, at most 20, and a leader writes at most 4 MiB in each. |

| For the values | |
|---|---|
| One cursor, as the design said | It could not seek, so it would have read all 100 MB to find five keys. |
| Read each key when its turn comes | Built first. The values are then of different moments, so the Saves since the first read had to go on top. [If those had overflowed, the state went whole](bugs/backlog-went-whole.md). |
| **One cursor that seeks** | Chosen. All values are of one moment, so the keys can be gathered a megabyte at a time, and writes meanwhile only make another round. |

## Figures

In `TestALargeActorCatchesUpByItsChangedKeys`, an election or a cut costs a 10 MiB actor less than 1 MiB, where it cost 10.4 MB.

`TestLargeActorsAreCopiedThroughFaults` was run once with `-large-actor-mb 100 -large-actor-cut 90s`, on four cores of a busy machine. Three actors each rewrote up to 50 entries of 16 KiB a second, so the cut changed much of their state.
The lag was under a second 5.4 s after copying was turned on, and 10.1 s after the cut had healed and a killed node had been started. All three came back exactly after their home was destroyed.

## What still goes whole

- An actor that is more than about ten minutes behind, or whose changes come to more than its whole state.
- Any actor of a shard whose large actors write more than about 1,400 short lists a second.
- A state after a move, a mark, a restore or a recovery. The design would send those as a delta from the old revision, which the holder already accepts.
