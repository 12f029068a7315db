# Adding a datacenter

<!-- topic: The protocol -->

Shard 0 decides the new roster under `/datacenters`, so two operators cannot give one index to two datacenters. Nodes spread it as they do added nodes, and each leader gives it a seat in the middle of its term.
Beginning a new term instead would have needed no such code, but it costs an election in every shard, and a datacenter of one node has nobody to elect.

## Why it is safe

- **The newcomer has no vote,** so no quorum changes. It starts on empty disks and rejoins, which takes an answer from every datacenter that is not lost. So all have saved its seat and its life before it serves.
- **A datacenter that goes back to before that** gets answers with more seats than it knows, and drops them until its node has the roster. It then surveys again, the newcomer included. If it had rejoined before its peers knew, the newcomer's answers show two of its lives, and the newcomer starts again.
- **The design had the command poll every shard twice** before it wrote the folders. That guarded a sole voter among several datacenters, which is no longer allowed, so the polls are left out.
- **A sole voter gives the second datacenter its vote unasked,** as soon as it hears that serve. A command that is stopped cannot leave two datacenters with one voter. Until then the promises are those of one datacenter.
- **A node is never handed a datacenter that it does not know.** The roster goes first on each connection, and again before the sender's own leaders hear of an addition. A shard also saves it, since its next leader's node may be behind.

## A newcomer has lost nothing

Empty disks used to mean a loss, with a warning and a hold. Suppressing that in life 1 only would report a loss after any restart during the first rejoin. Suppressing it whenever no beat was heard could hide one: a newcomer can create an actor before its first `Renew` arrives.
So a binding or a claim that names it as the home is a witness too.

Each peer would also have surveyed all of the newcomer's bindings, since its feed starts at a new life's position. At the paced rate that is minutes for ten million keys, with no freshness lease meanwhile. A first life's untrimmed feed has all that it decided, so peers start there.

## What remains

A founder that was alone has disks, and a `node.json`, that say so. If both go back to then while it is cut off, it serves as the whole cluster. At the heal it finds out. The design then had it rejoin, and so did the first build, but a key that both sides had decided would stay different, since equal versions are never compared. It now stops until its disks are emptied.
So `dc add` rewrites the founder's file, and says to copy it first. That check missed a fork whenever either side was rejoining, and [now compares histories](bugs/founder-goes-back-to-being-alone.md).

## On real processes

One datacenter of three nodes grew to nine, and changed its voters twice, in 58 s on three busy cores. Meanwhile `berth bench` sent 46,179 operations from the first, with no failure and no violation. That had 30,000 bindings, and each addition took 5 to 9 s.
A cluster from `berth init` also grew from 31 datacenters to 32, with no load.

## Timed

`NODES=1 LOAD=5 WATCH=60 experiments/growth.sh bin/berth adding 1000000` ran once, on three cores of a busy machine. It adds a fourth datacenter to a million bindings, under 1,750 checked operations a second.
That took 19.6 s, with no failure and no violation. The others' p99 overhead was 10 ms before, 289 and 150 ms in the next two spans of 10 s, and 16 to 33 ms afterwards.
The aim was at most twice. All four datacenters shared the three cores, so this does not show what separate machines would do. Ten million have been added [only with no load](deleting-a-namespace.md#measured).

The mode `creates` starves three cores: every datacenter's p50 was over 400 ms above its floor.
On 32 quiet cores, in one run at 1,080 operations a second, a voter's create was 4.4 to 4.7 ms over its floor at p50, and a non-voter's 7.0 to 7.6. So an offer added 3 ms to its round trip, where the aim was 10.

## The simulator

`TestGrowth` adds datacenters, starts them late, changes the voters and calls changes off, amid all the usual faults. Nodes restart with any roster that their files could have. It found [one bug in the standby](bugs/watermark-before-a-forgotten-create.md). Its other failures were its own:

- It began the time allowed for a declaration while one of two voters was still lost, and so no majority existed. It now replaces that one first.
- Its checker did not know that a lone datacenter has no standby, and took one that was added later for a possible standby.
- `TestNothingFailsWhileAClusterGrows` first moved one to four keys 17 times a second, which timed out with growth turned off too. It has 100 keys.
- Its client reported its own deadline as `unavailable`, where a real one says `timeout`. In seed 288793326105233088 a fast clock ended a replicated call 83 ms before the node said `not_replicated`, in a cut between the only two datacenters, and P5 took that for a refusal.

## An independent check

About 7,200 fresh growth seeds ran, 6,296 of them after the first fixes, and 542 of other shapes. Two failed:
[a lone datacenter's deposed leader](bugs/lone-datacenter-skips-its-lease.md), and [a home that a cut-off datacenter has not heard of](bugs/cut-off-datacenter-lacks-a-new-home.md), which is open.
Reading found [four ways past the check for a fork](bugs/founder-goes-back-to-being-alone.md), [`--create` in a newcomer](bugs/added-datacenter-takes-create.md), and [a repeated life](bugs/sole-voter-repeats-a-life.md).
The simulator never damages a sole voter's disks, so only stories in `internal/shard` cover the forks and that life.

These ran on real processes, once or twice each and under little load, and gave no wrong answer:

- One datacenter grew to two with a node down. It then went back to its disks from before, the second went back while the first restarted, and the first was wiped.
- A founder forked in a cut, and restarted at the heal. It stopped, and rejoined on empty disks.
- A second datacenter never ran, and was declared lost while the first waited to rejoin. A third then got the vote.
- An addition met a cut and a kill. A change of voters met a rollback to before the growth, and another met the loss and declaration of a voter.
- A cluster that 0.1.0 had founded was upgraded, and grew with a node down, which returned with its old file. The newcomer had hosts, sockets in both directions, a TypeScript client and a list of datacenters.

| Change to the simulator or the checker | Verdict |
|---|---|
| Its client reports its own deadline as `timeout` | Right. Both real clients check the deadline before they look at the link. |
| Majorities are counted among the voters | As strict. A set that was called off counts until the run ends, which is more than is needed. |
| A datacenter is down until it is added | Too lax: that excused every failure as `recovering` until the last addition. It now does not exist until then. |
| A lone datacenter has no standby | Right. The last replicated calls must still be refused with `"no"`. |
| A lost one of two voters is replaced first | Right. It changes nothing where there are three voters. |
| `mayDamage`, `healQuorum` and `inspectLife` count voters | As strict. They are unchanged where three or more datacenters all vote. |
| The test with no faults has 100 keys | Sound. With one to four, 16 of 5,574 operations fail with no growth, and 41 of 5,791 with it. All are moves or reschedules. With 25 keys none fails. |
