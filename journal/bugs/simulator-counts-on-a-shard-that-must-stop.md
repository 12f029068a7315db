# The simulator required a quorum to serve though one member had to stop

Seed 16232, one of a soak's 100,000, ended with "no progress: serve ... in a quorum". Berth was right.

**What happened.** dc0's disks went back at 2.9 s, to when it had told dc2 beat 10. Only dc2 had heard beat 11, and it was cut off from dc0 until 13.6 s. So dc0 rejoined at 7.4 s with the other three, none of which showed a loss.
At 13.6 s the simulator left dc0, dc1 and dc2 connected, and required them to serve. At 13.9 s dc2 answered dc0's survey, and showed the loss. dc0 stopped and waited for every datacenter, as [P6 and P7](../../docs/guarantees.md) say.
It could not safely do less: a shard that has forgotten votes needs [more than two of the other four](../rejoin-quorum.md#how-many-must-answer).

**The cause.** The simulator keeps a datacenter that may have lost data out of the quorum. It judged that by the datacenter's own disks, which do not show a loss until a witness has.

**The fix** is in `test/sim/recovery.go: healQuorum`. The quorum is drawn and the others are cut off as before. One case is new: a member was rolled back, has yet to survey another member, and that one's disk has a later beat than the first knows it told.
The shard is then required to stop and record its loss, which nothing required before. After that another quorum is drawn, and must serve, if enough datacenters are sound. Every other run is unchanged, and so is Berth.

**Tests.** The seed is in `TestSeedsThatOnceFailed`. A direction of `TestRareBranches` reaches the case in three seeds of ten, and catches the mutant `directory_serves_on_after_a_late_witness`.

**Checked independently.** Five doctored builds of Berth fail the new check, among them one that never finishes its rejoin and one whose bare majority refuses. The check also confirmed that Berth was right in the second case below.

**What is left.** These can fail a run in which Berth is right, and cannot pass one in which it is wrong. Neither came up in those 100,000 seeds.

- A late witness that shows a loss by something other than a beat is not foreseen.
- The checker of P6 accepts a report of lost state only if the actor answered no call that was sent more than 10 s after the fault ended. A witness may stay away for longer.
  An earlier form of the direction, which had actors in the datacenter that went back, met that once in 187 seeds.
