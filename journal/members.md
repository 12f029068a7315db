# Adding and removing nodes
<!-- topic: Exposing it, and operating it -->

## The problem

A shard's three replicas came from a formula over a fixed list of nodes. So a datacenter could not grow, and a dead node had to come back:
until it did, restarting either of its peers stopped the shard, since [a starting replica hears from both](store-rejoin.md).

Raft has configuration changes, but their proof assumes that disks remember. Here a disk may come back old, and with it an old idea of who the members are.
This argument was written before the code.

## The rules

A shard's *members* are three or four voters and at most one learner. They change by an entry of its log, one node at a time: add a learner,
make it a fourth voter, drop a voter. Call the committed memberships M0, M1 and so on.

1. **One change at a time.** A leader proposes M(k+1) only once it has applied an entry of its own term, and every change before.
2. **Every node remembers the newest membership that it has heard of, for every shard,** with its term and vote, member or not. Every message carries the
   sender's, and the receiver takes a newer one before it reads on. Raft's quorums follow that. So whoever has the *entry* for M(k+2) durably knows M(k+1).
3. **The fence.** A request (for a vote, or to append) that carries an older membership is refused.
4. **A starting node asks every node of the datacenter, about every shard.** An answer counts only if it carries the asker's own membership, Mk, and it leaves only when that is durable.
   - A *member* of Mk waits for every other member, and then does as before: a term above all of theirs, and their newest log as its floor.
   - A node that is *no member* waits for most of the voters, not counting blank disks, and takes a term above theirs. It may then be made a learner, and a voter, with no more questions.
5. **Nobody goes on in doubt before every node of the datacenter has answered,** unless an operator overrides that. Most datacenters must then agree on who those nodes are.
6. **A shard that goes on in doubt commits its members again** before it is Elected, in a term above theirs.

## Why that is safe

The fault model is as before: one disk at a time comes back old or empty, and the next only once that node is ready. Now that covers every node, member or not.

**Nobody starts more than one change behind.** Suppose that X finishes its inquiry at Mk, though M(k+2) was committed before it started. Most voters of M(k+1) had that entry, so they knew M(k+1).
One of them, other than X, is among those that X heard. It still knows M(k+1): a node that is removed keeps its membership and drops only its data; and if it lost its own disk since,
it relearned as much by this same argument. So its answer did not carry Mk. That is why **old members cannot form a majority among themselves**, and why non-members inquire too.

**What a member forgot is covered.** X once voted for, or acknowledged, some R, under Mj.

- If R is a member of Mk, it answered, and its term and log are in the answer. That is the old argument. It includes j = k+1, where the only new voter is Mk's learner: so the learner is asked too.
- If R is not, then j < k, and R needs a quorum of Mj with some member of Mk other than X in it. If that member helped before it answered, the term and the entries are in its answer. After it answered, the fence stops it.
  So **the dead node need not be heard**, and a second restart no longer stops the shard.

**A non-member has forgotten nothing that matters.** It was at most a learner, in M(k+1), whose word counts for nothing. The leader may have a wrong idea of its log, which the new term cures.
If it was a voter long ago, it can vote again only under M(k+2) or later. That entry is on most of Mk's voters, who refuse any candidate from before it. So **removed and added again** is the same as new,
and a new node can replace a dead one without hearing from it.

**With two disks gone, the loss is reported or there is none.** Two blank disks and a node that slept through every change would agree on M0, and start a second history beside the real one. Rule 5 has them hear of the real one first.

## What the tests found

`TestOneDiskAtATimeWhileReplicasMove` and its two siblings run the store's fault tests on four or five machines, while every term that is Elected, deposed or not, asks for a random swap every tick or so.
The scenarios and the first 12 seeds passed at once. A longer run did not: of the first 40 or so seeds that wipe disks with abandon, three failed, for two reasons that the argument had not covered. Both are about a learner that outlives its voters.

- Its log was the newest, and so became the floor. No voter could reach that, and a learner cannot stand. Now its answer counts only for its term and its members.
  That is enough: the learner is asked only in case it has been a voter under M(k+1), and then its answer would not have carried Mk.
- It still had data from an earlier time as a member, of a history that had been lost since. It stopped the node as corrupt. Now a learner that differs from its leader drops its data.

After that, about 600 more runs had no failure, in four short turns on a very busy 32-core machine. That is few: `BERTH_SOAK=1 go test -run WhileReplicasMove ./internal/store` does 6,000.

Each rule has a mutant in `test/mutants/testdata`. Three of them lose committed lines outright: an outsider that forgets the members, one that asks nobody, and doubt before all have answered.
The others are caught only by a test that checks the rule itself, such as that a replica still waits, or ignores a message. We built no story in which they lose data.

## What a review found

Reading the argument against the code found [four holes](bugs.md), none of which 1,096 more seeds of the unchanged code had hit. They gave rule 5 its second sentence, rule 6,
and rule 4 a clause: a node that is no voter is not ready until the members that it relearned are on its disk.

For rule 5 we first thought of one witness abroad. But two datacenters may be wiped together, and would then vouch for each other. A majority costs little, since a shard in doubt needs every datacenter before it serves.
That left a hole, which is [closed below](#nodes-that-nobody-had-heard-of).

A throwaway test aimed its faults at the moments when members change or a replica joins, and cut the power of many nodes at once. It failed once, in a way that three fixed nodes do too:
all three disks are wiped while one is installing a snapshot, which it finishes after telling the others that it has nothing. The loss is reported, and that node then stops as corrupt and is rebuilt.
Letting a blank replica drop its data cured that seed, but not the case where the snapshot reaches its floor, so it was taken out. Now it does not answer until it has finished.

## Nodes that nobody had heard of

Rule 5 first compared rosters with any node of two other datacenters. But nothing made those know of a new node. So a shard could move to two new nodes during a cut, its old nodes could be wiped,
and they would start it again while the new ones served on. `TestSecondHistoryIsSuspectAndOutlastsTheFirst` shows what follows. Nodes are numbered in order, so all that must be remembered is a count.

7. **An added node gets no replica until it is introduced:** the first shard of every other datacenter has committed a count that takes it in. One is excused if all that answer have it as lost.
   An answer does not count if another shows a later life of its sender.
8. **A shard goes on in doubt only if, after the last of its nodes answered, enough first shards abroad to make a majority counted no more nodes than it knows.** It asks by the same question.

*A datacenter that has recovered knows every node that is introduced.* If it is still in the life that answered, the count is committed there. If it is in a later one, none of those that answered had met that life.
So it surveyed them after their answers, and a survey carries the counts. A replacement is such a life.

*So one of the answers of rule 8 has them all.* The asker's datacenter has lost data, and at most one other of five has and is not yet recovered. Every node that had been a member by then is therefore in the roster, and has answered or was removed.
That is the complete list which the argument above, and the store's simulation, take for granted.

*Why after the last answer.* The old vouching lasted as long as the process. A blank node could be vouched for, wait for a peer while the others moved on to newer nodes and were wiped in turn, and then go on by its old list.
We found that while writing this down. `TestAListThatWasCompleteBeforeTheAnswersIsNotEnough` holds the store to it.

What it costs:

- A node that is added while any datacenter is out of reach waits for the heal, or for that one to be declared lost. Nodes that were introduced before still take over a dead one's replicas in a cut.
- Going on in doubt takes two more round trips abroad and up to 0.4 s. It needs a leader of the first shard in two other datacenters of five, so if four lose two disks each it takes an override. In return, a relay will do.
- Folders from before have no count. An added node introduces itself at a start unless its disk says that it has, so they have one once those have been restarted.
  A folder that 130a9a9 made, with an added node, served on this build, and came through the wipe of that node and another. A datacenter that has not been upgraded does not answer.

What lost, on paper:

- **Every node of the datacenter must know the new one.** That forbids replacing a dead node, and they may all be wiped.
- **Introduce to a majority, and ask everyone.** Adding would outlast the loss of a datacenter. But two that are wiped together would each wait for the other's first shard. We would rather delay a new node than a recovery.
- **Count nodes abroad whose roster is on disk.** Any one of them may have an old disk. A shard already solves that.
- **Let each shard have one member that is not introduced,** which is no majority. A cut-off datacenter could then replace a node. It needs every node to remember who is introduced, which is a second kind of gossip.

`BERTH_SOAK=1 go test ./test/e2e -run TestEmptyDisksDoNotRestartAShardThatMoved` runs the whole story on real processes. There the roster reaches the wiped nodes by gossip as soon as any datacenter does,
so the count itself is held only by the shard's and `internal/node/admin`'s tests.

## An old disk from before the move

What is left: one member slept through the move, one disk comes back from before it, and the third is old or empty. With at most one blank disk there is no doubt, so nobody is asked. That is [the store's old blind spot](store-rejoin.md).
We ran it in the store's simulation. The three elected a leader that had 1 of 8 committed lines and was **not Suspect**. After the heal the past prevailed, since its term was 4 and the truth's 3,
and a node that had all 8 stopped as corrupt. With the truth's term raised to 20, the truth prevailed. So only another datacenter reports this, by the beat.

No rule inside the datacenter can close it. Three disks from before the new nodes were added are just what a power cut leaves, and that must heal during a cut.
Asking every node and the other datacenters whenever one disk is blank would catch half of the cases, but an ordinary wiped node could then not rejoin in a cut, or with a spare down.

## Options that lost, on paper

- **Raft's own configuration entries, in force when they are applied.** That leans on a durable commit index, so that nobody is more than one change behind its own log. This store keeps none: after a crash a replica
  goes back to its last flush, which can be many changes ago. And a fence must rise on a peer's word, before any log does. So a change is an ordinary entry, the members live beside the term and vote,
  and Raft is told by `ApplyConfChange`. Its tracker still does the learners and the quorums.
- **A new learner hears from every member,** as any member does. The member that it replaces is dead.
- **A learner that starts needs only most of the voters.** It may have been promoted, and have acknowledged the next change as a voter, without those voters knowing.
- **Drop the dead voter first.** A second restart would be safe sooner. But the shard would have two replicas for as long as the copy takes, even if the node came back meanwhile.
- **Let the operator's file give a new node its address.** Two operators could give one address to two nodes, which would then share a vote. So the first shard hands them out, and they are never used again.
  A datacenter can therefore have 255 nodes in its whole life.
- **Agree on the roster among the datacenters.** One that is cut off could then not replace a node. Only it changes its own list, and the list only grows, so gossip is enough.

## Balance

Nobody is in charge. Every node knows every shard's members, works out the same next move, and makes it if it leads that shard. There is one move at a time in a datacenter, with a second's rest unless a shard is a replica short.
Followers move before leaders do, and leaders change last, so a fourth node costs 9 copies and 3 handovers of 12 shards (`TestFourthNodeGetsItsShareAndNothingElseMoves`). It counts replicas, and not bytes or calls.

A leaving node stops by itself, and is struck off only then. The other order would cut its links under the calls that it still has.

`berth bench workloads/resize.json --scale 0.005` adds a node to two datacenters, kills one for 30 s, and removes one. Of 245,655 operations none failed, and there was no violation.
Adding took 27 and 29 s, and removing 19 s. A shard took 0.5 to 1.6 s to copy, and had four voters for 4 to 58 ms. Once the wait of 15 s was over, eight of the dead node's replicas were rebuilt in 10 s.
The machine's load average was about 70, so the waits say little: calls were 650 ms over their floor at p99 before anything changed, and 430 to 540 ms while replicas moved.
A second run, on later code, had no failure or violation either. Adding took 18 and 19 s; calls were 243 ms over at p99 before, and 57 to 156 ms during.

## A stuck shard pinned the log

With more than three nodes, one shard can lose its majority while the others on a node carry on. Its last entries can then be neither applied nor flushed, and they kept every later segment of the shared log alive.
Now they are written again at the head of the log, when a shard that could be flushed would have been (`TestStuckShardDoesNotPinTheLog`).
