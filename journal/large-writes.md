# A handler may write 64 MiB

<!-- topic: What an actor can do, and how it is seen -->

A call's writes had to fit one Save, and so one batch of the store: 2 MiB.

## Who keeps the journal

| Option | Why it lost, or won |
|---|---|
| Larger Saves | A batch of 64 MiB would stop its shard for over half a second, and be larger than a frame. |
| The home stages parts, and applies them by itself | The design that we started from. Applying is then a change that no Save describes. So the standby needed a journal of its own and a delta in pages, pages needed another number, and wakes, new leaders and copies each had to wait for it or finish it. |
| The host does both, with ordinary Saves | Chosen. Every state on the way has a revision, so the standby, recovery, moves, backups and imports did not change at all. It is written twice, and the bytes cross the network twice. |

The host saves the keys in parts of 1 MiB, as entries of the actor's own. The call's usual Save adds a mark, which commits them. One Save for each part then moves it into place. A generation that loads parts finishes them if there is a mark, and deletes them if not.

The home knows little of this. An inspection lays a committed part over the keys, which is why a part is filed under its last key: one seek finds the only part that matters. And an actor with a journal is kept from hosts of 0.1.0, as one with tasks is.

## What was subtle

- **The call is answered at the commit.** Reads need no Save after it either. Otherwise an actor on a full disk could not be read until its journal was applied.
- **A staged part releases nothing.** A call in the backlog waits for the number of the next Save. The first version gave that number to a part, and so answered the call before it was saved. The simulator found it in about one seed in six, once it made journals of a few kilobytes.
- **Sizes.** A home lets no Save add more than it writes, and distrusts a host that declares too little. A part's header is as long as an entry's charge, so applying never grows an actor, and those Saves declare the size at the commit. The mark holds the final size, which a lazy host could not work out after a crash.
- **Keys have a limit of their own,** 4 MiB, since the host applies them to its table in one step. 64 MiB of tiny entries would be 3 million, and would cost it its leases.

## Measured

On a busy machine, with three datacenters on three cores, 64 MiB were answered in 1.0 to 2.3 s from Go, and 1.3 to 2.6 s from TypeScript. One that also waited for the standby took 7.6 s, which is near a call's limit of 10. A repeat under the same key gets its answer.
Parts are sent one at a time. We did not try more.

`TestWritesOf64MiBAreAllOrNone`, in the soak, kills hosts and nodes at random points, moves an actor whose journal is committed, and loses its home.

## Trying to break it

A reader who had written none of this killed real hosts just after a large write's answer, and amid its staging, changing the language and turning lazy on and off as they restarted.
An export, an import, a backup, `--overwrite`, a move that copies first, a destroy, a recovery from the standby and further large writes over stale parts all gave the right keys, and the exact charge at the end.
Real hosts of 0.1.0 were kept from an actor with a journal, and got it once that was gone. Automatic failover was tried only in the simulator.

What broke was each rule that gives a meaning to *any* Save: [a loss was forgotten](bugs/staged-parts-hide-a-loss.md), [a backup was shut out](bugs/journal-shuts-out-a-backup.md), and [a full disk stalled the actor](bugs/journal-stalls-on-a-full-disk.md).

The simulator's checkers that now lay a committed journal over the keys are as strict as before. But the check of sizes had come to allow any overcharge while a mark exists. It now also requires that the mark has the exact final size.
