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

**Still open.** While the cut lasts, such a founder serves as the whole cluster, and a key can have two actors. What it confirms meanwhile is lost when its disks are emptied.
It cannot tell that run from one in which the cluster never grew: its disks, its files and all that it hears are the same.
Nor is a fork found if no other datacenter has the voters' record, because all have lost their disks, or the second has yet to get its vote.

**Tests.** `TestAFounderThatGoesBackInACutCreatesNoSecondActor` is expected to fail. The others in its file show the fix, as does `TestAFounderOnDisksFromWhenItWasAloneTellsNobodyItsNamespaces`.
