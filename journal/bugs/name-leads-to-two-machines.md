# A name that led to two running machines let both act as one node

**How it showed.** A node's name was given to a new machine while the old one ran, and one neighbour's resolver still had the old address. If the other neighbour had never met the old process, each found its own at the address, and the two took the links from each other in turn.
Both stayed joined, so each could vote without the entries that the other had acknowledged. No loss was reproduced.

**Cause.** A node is the process that answers at its address, and here two do. Nothing says which came later. Neighbours [told each other of their links](two-processes-by-relay.md), but a process that lost its link in this way got it back at the next dial.

**Fix.** Such a process is now *displaced* (`node/occupant.go: doubt`). No neighbour links it again, and it is told to start again, which it does by itself, with a new number and a store that has to join.
So every change from one machine to the other is a restart on an old disk, which the store is built for. Telling it to stop for good would have stopped a healthy node on news that is merely late.
While the name leads to both, they go on displacing each other, and log an error that says so. Once it leads to one, the other exits with 8.

**Tests.** `TestANameThatLeadsToTwoMachinesLinksOnlyOne`, `TestADisplacedProcessStartsAgain` and `TestNewsOfAnotherProcessMakesTheOccupantStartAgain` in `internal/node`.
The first waited 20 s for the two to take turns, and now waits for the dials by which they would. The last replaces `TestNewsOfAnotherProcessCostsTheOccupantOnlyARedial`, which demanded the link back.

Both replacements were checked independently, and are as strict.

**Found in review.** A node remembers 16 processes of each neighbour. With that list full, another neighbour's list that was one restart behind brought back the oldest, which pushed out the next, and so on up to the latest.
That process could then be linked again, and news of it displaced its healthy successor. A node no longer takes back those that it has forgotten (`node/occupant.go: learn`, `TestLateNewsOfOldProcessesDoesNotPushOutTheLast`).

**Cost.** Late news of a process that a neighbour never met costs a healthy node a restart, where it cost a redial. There is a new field in `Process`, and a new code for refusals.
