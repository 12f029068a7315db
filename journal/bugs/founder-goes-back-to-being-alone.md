# A founder's disks go back to when it was the whole cluster

**How it showed.** By reading, and then in `internal/shard/lineage_test.go`. A cluster began with one datacenter, and grew. The founder then disagreed with the others about a key for good, in any of these cases:

- It had been rolled back while alone, and disks from the history that this abandoned were put back.
- Its disks and `node.json` went back during a cut, so that it served alone, and it was rejoining at the heal.
- The same, but *another* datacenter was rejoining at the heal. That one's survey made the founder meet its life, which was the only sign by which the founder would have stopped. The survey also copied the founder's decisions.
- Its disks went back to when the second datacenter had been declared lost before it had a vote. Those need nobody in order to rejoin, whatever `node.json` lists.

**Cause.** A sole voter has nobody to say what it decided, so after a rollback it decides the same versions again. A rejoin takes any disk for an earlier state of the one history, and never compares equal versions.

**Fix.** `directory/lineage.go`. A sole voter lists the lives that it ends: a random ID, and where its change log stood. The record that ends the sole vote carries that list, and so does the first page of each survey.
A founder whose last life is not in the list, or went further, stops before it learns anything. Nobody reads the bindings of a founder that takes itself for the sole voter, unless nobody knows better.
Nodes also pass namespaces' records to each other, where a higher version from another history could undo a revocation. So the founder's nodes answer no other datacenter's canvass until their shard 0 knows of other voters.

| Option | Verdict |
|---|---|
| Stop on every disk from the time alone | Rejected. An ordinary old disk would then need an operator, and would cost any state that has no other copy. |
| Compare all bindings at the rejoin | Rejected. It reads every key, and a key that only the founder has looks like one that the peer has missed. |
| Compare the numbers of lives | Rejected. A disk that has gone back takes the same numbers again. |

The list has the last 256 lives. An older disk is stopped, though it may be sound.

That left three things open. Two are closed, and the third as far as any design can.

## A fork before the second vote

With no record of the voters, nobody had a list to compare. Now the sole voter puts its list on the first page of each survey, and the newcomer saves that before it learns a binding.
If the two lists later part, the founder stops. If the newcomer has never served, it stops instead, since it has confirmed nothing.

- A newcomer goes on learning after it has saved the list, so a disk from just before they met had the same end of its change log, and passed. Each life now also counts the lives of others that it has met.
- A founder on an old disk of the same history learns back what the newcomer has. It takes over the newcomer's list too, or its next survey would look like a fork.
- A newcomer admits nothing from the founder's next life until it has surveyed that, and so has it in its list.

If every other datacenter has lost its disks, there is only one history left, and nothing to disagree with. All the voters have then lost data, which the guarantees exclude.

## What it confirmed alone

The message used to say "empty the disks". A shard that stops erases nothing, so it now says to move the folders aside, and `berth backup salvage` reads them. [An import](../importing.md) brings back the actors that only it had.
Merging them by itself lost: both sides may have an actor for one key, and only their owner can say which is wanted.

## Serving alone during the cut

A sole voter's node keeps a file that holds its own time of birth, as the file system gives it (`node/copied.go`). Linux lets no program set that time, so no copy of the file matches.
A shard that would rejoin with no answer from anyone then waits, if any node that it hears has such a copy. The heal ends the wait, or else `berth dc vouch`.

| Option | Verdict |
|---|---|
| The inode's number | Rejected. ext4 gives a freed number to the next file. |
| The time of the inode's last change | Rejected. `chown -R` changes it, and Kubernetes may run that at each start. |
| Keep the file after the cluster has grown | Rejected. `rsync` would skip it as unchanged. |
| Wait for an operator at every start | Rejected. It is the only complete fix, by the proof below, but no laptop or small cluster would then come back from a power cut by itself. |
| Ask hosts and clients what they have seen | Not built. It helps only if one kept running while every node was put back, and a tenant's process would have to be believed about the whole cluster. |

**What no design avoids.** Take two runs. In the first, a lone datacenter loses power at time T, and starts again a day later. In the second, an image of its disks is taken at T. The cluster grows, another datacenter creates the key K,
and a day after T the founder is cut off and starts on that image. Every block of its disks, its clock and all that it hears are the same in both runs, so it does the same in both.
In the first it must come back with no operator, and create K when asked. So it does in the second, and K has two actors. Only something outside the image could tell the runs apart, such as a counter in hardware or a person.
The guarantees state exactly this. It also covers macOS and file systems with no time of birth, where a copy looks like an image.

**Tests.** `TestAFounderOnAnExactImageServesAloneOnlyUntilTheHeal` holds that remainder. The others in its file show the fixes, as do `TestAFounderOnDisksFromWhenItWasAloneTellsNobodyItsNamespaces` and, on real processes, `TestAFounderOnACopiedFolderWaitsForAnOperator`.

**Still open.** A cluster's first datacenter, started in a cut on disk images from before it grew, gives keys a second actor until the heal. Delete those images. `TestAFounderOnAnExactImageGivesNoKeyASecondActor` shows it, and is expected to fail.
