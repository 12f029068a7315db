# Only an operator leaves a voter out
<!-- topic: The protocol -->

This corrects [vouching.md](vouching.md), which let a shard go on without any one node. With one old disk, that lost acknowledged writes.

## The rule

**Only an operator leaves a voter out. Nobody vouches for two.**

- **Joining.** All members answer, one of them holds a lease, and only one voter has restarted (`store/rejoin.go`).
- **A takeover** needs every voter of the latest members, and all nodes but one (`store/takeover.go`). A learner beside two voters counts as a voter, unless one of them knows that it logged no promotion.
- **A voter is suspended** only if the other two can commit. If one of those then fills its disk, a takeover with all three brings the third back.
- **The operator's word has two parts** (`store/vouch.go`). `--off` lets a takeover leave out the named nodes, and no others. It ends for a node that answers again. `--cut-off` lets a shard serve without the other datacenters.
- **Disks that may lack commits** are those where the voters that are missing, empty or short of their floors make a quorum. Their epoch is marked, and no `--cut-off` serves it or its successors until the other datacenters have given it a life.
  If it leaves a voter out, it also records a loss.

Every commit, change of members and epoch is on two voters. With one bad disk, the other of the two is good, and a takeover sees it. The argument is by hand: no model checker has been run on it.

## The waits that it adds

| Situation | Before | Now |
|---|---|---|
| A power cut, after which a voter stays off | served, and could lose writes | waits for it, or for `--off` |
| A second node restarts before the dead one is suspended, which takes 5 s | served, and could lose writes | the same |
| One of two voters dies or hangs, even as the third returns | served, and could lose writes | the same |
| A follower's disk hangs while another node restarts | stuck | the same, once the hung node has been stopped |
| Two voters restart beside a running one | served, and could bring bindings back | a takeover, of some seconds; in a cut it waits for the heal, or for `--cut-off` |
| One of three nodes is dead, and a second is down for over 3 s | served if its machine refused connections | the same |
| In a cut, the voters that are off or empty make a quorum | served on an operator's word, and could bring bindings back | waits for the heal |

Restarting one node at a time, losing any one node, and a power cut beside a node that had been dead for 10 s still need nobody.

## Why each is needed

Each has two runs that look alike to the nodes that are present. The tests are in `internal/store/olddisk_test.go`.

- **A missing voter.** B and C return without A. Either the power failed, or A and B committed more and B's disk is old.
- **One of two voters may not replace the other,** even with a lease. Suppose that A dies and B goes on with the suspended C. The power fails, and A returns beside B's old disk. That looks like a power cut beside a C that is long dead.
  Only one of those two recoveries can be automatic, and we kept the more common one (`TestOneOfTwoVotersIsNotLeftOut`).
- **The learner.** B logs C's promotion and hears no more. A and C commit, and A's disk goes back. No disk that is present says that C votes (`TestLearnerThatMayHaveBeenPromotedIsNotLeftOut`).
- **Not even a leader vouches for two.** While it is frozen for half a second, they elect another, commit, and go back (`TestLeaderDoesNotVouchForTwo`).
- **The lease.** Two old disks may not know that A votes, and go on without it. Only its lease then keeps A from vouching for the past (`TestVoterThatOldDisksLeftOutDoesNotVouch`).

## Options that lost

| Option | Why not |
|---|---|
| Go on without a voter, and report the loss when it returns | One bad disk then costs acknowledged writes, and actors run on older state meanwhile. |
| One vouch that covers everything | The routine case, a machine that stays off, would also switch off the check with the other datacenters. |
| Leave out whichever nodes do not answer | The operator knows of one machine. A second may be running behind a dead switch. |
| Record a loss whenever two disks are empty | The third usually has everything, and actors would start afresh for nothing. The witnesses decide, and the mark on the epoch keeps bindings safe. |
