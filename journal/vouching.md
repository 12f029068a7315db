# One rule for old disks
<!-- topic: The protocol -->

This replaces the rules in [store-rejoin.md](store-rejoin.md), and rules 4 to 8 in [members.md](members.md).
**Parts of it were wrong, and [missing-voters.md](missing-voters.md) replaces those:** a takeover without a voter, one replica vouching for two, and refused connections as evidence.

## The problem

A disk that has been put back to an earlier moment looks exactly like one that was merely switched off. The first design handled that with special cases: hear from every
member, go on "in doubt" if two disks are blank, an operator's override, two kinds of leap in the Raft term, and a count of nodes kept in other datacenters. An outside audit showed that it was both unsafe and too strict.

- **Unsafe.** Three disks of the same moment vouched for each other. Put back by 8 s and started during a cut, they served destroyed actors, and over 200 acknowledged writes vanished with no report.
- **Too strict.** With one node dead, a clean restart of a second stopped the datacenter until an operator acted. So did a power cut after which one machine did not boot.

## The rule

**Disks never vouch for themselves. A running voter does, or the other datacenters do.**

| Part | Where | What it prevents |
|---|---|---|
| A replica joins only after all members have answered, one of them a running voter | `store/rejoin.go` | Old disks agreeing with each other |
| That voter needs a 3 s lease, kept up by answers or refused connections from other nodes | `store/rejoin.go` | A thawed or isolated process bringing back the past |
| A voter that is silent for 5 s is suspended | `store/swap.go` | A second restart having to wait for a dead node |
| Otherwise all nodes but one leave the old group, and the newest disk starts a new epoch | `store/takeover.go` | Two groups committing at once |
| The epoch is the high part of every term | `store/epoch.go` | Two histories giving different entries the same term and index |
| A new epoch serves only once other datacenters have judged it | `shard/directory/rejoin.go` | Bindings and state from the past |

Gone are the override, both term leaps, the blank flag, the doubt that travelled with votes, the separate way of joining for non-members, the leader's announcements of the members,
and the introduction of nodes through the first shard of every other datacenter. A replica whose history was lost is now refilled, where it used to stop its whole node as corrupt.

## What cannot all hold

We wanted these three:

1. With C long dead, B may restart at any time, and A and B serve again even while the datacenter is cut off.
2. If A is unreachable and C returns, B and C go on, provided that other datacenters are in reach.
3. An old disk never brings back the past.

**No protocol has all three.** Take two runs, in both of which C has been away, and A then hears nothing from anyone for a minute.

- In the first, the datacenter is cut off, and B's machine is rebooting. It comes back with its disk as it was.
- In the second, only A is isolated. C returns, and by 2, B and C acknowledge writes. Then the datacenter is cut off, C dies, and B restarts on a copy of its disk from a minute ago.

A and B now have the same memory and the same disks in both runs. By 1 they must serve, and by 3 they must not. `TestVoterThatWasOutOfTouchDoesNotVouch` is the second run.

We kept 3, and looked for all the evidence that tells the runs apart. The second needs every other node of the datacenter to have run for a while, out of A's sight. So A still vouches if:

- B or C refused connections the whole time, which is what a machine does when its process has crashed or been stopped; or
- any other node of the datacenter was running the whole time, and says that it joined no takeover; or
- B was back within 3 s.

What is left is a datacenter of exactly three nodes, cut off, with **two machines** dark for over 3 s. That waits for the heal or for an operator.
The first item assumes that nothing but a stopped process refuses connections. A firewall that rejects, instead of dropping, breaks that. A node whose epoch began from A's log does not follow A, and A withdraws when it hears of one (`TestEpochThatWasTakenOverDoesNotReturn`),
so it then also takes the whole second run, old disk included, to go wrong.

**Two restarts beside a running replica** are similar. P5 promises to serve then, since not every replica restarted. But the two may have made commits that the third had yet to hear of.
Their disks are believed for those, unless both lack a commit that the third did see. So two disks that go back together, to a moment within the third's lag, are not noticed by the store.
That lag is milliseconds. It could at first reach the 3 s of the lease, [which the simulator exploited](simulator-store.md), so a voter that has been out of touch for 1 s vouches for only one other.

## Options that lost

| Option | Why not |
|---|---|
| Any running voter vouches, with no lease | The second run above. The mutant `store_thawed_voter_vouches` loses committed entries. |
| A running voter vouches unless it has been frozen | The same run with A isolated, and never frozen. |
| A lease that only answers can renew | A crash that lasts over 3 s, with the third node dead, would wait for the heal. That is the common case that operators meet. |
| A marker of a clean shutdown | A snapshot of a stopped node contains it. |
| Drop the silent voter altogether | It would lose its data and its place, and the leader its reason to keep the log. Each restart of over 5 s would cost a snapshot. |
| The other datacenters order the takeovers | After a power cut of all five, none has a leader that could answer. |
| The other datacenters keep each shard's members, so that a takeover needs only those | A cut-off datacenter could then not rebuild a dead node's replicas. We chose to need all nodes but one instead. The price is that with two nodes missing a takeover waits for an operator, even in a large datacenter. |
| Order epochs by their numbers | Empty disks forget them, so a lost history can have the higher one. A voter with a lease decides instead: `TestHigherEpochOfALostHistoryDoesNotReturn`. |
| A replica from another epoch always drops its data | Every power cut would cost two snapshots of every shard. With the epoch in the term, Raft's own log matching does the work. |
| Take over while cut off, and only wait to serve | The list of nodes may be old, and a better disk may turn up during the wait. |
| Go on from empty disks while the third machine is missing | That machine has the only copy, and would be emptied when it returned. It waits for an operator. |

## What the tests found

The store's simulation has three new families: restarts in turn with no other datacenter, crashes with takeovers that leave a node out, and any number of old disks with frozen nodes.
Each runs on three nodes, and on more while replicas move. The ledger now also fails if a term commits after a later epoch has had a leader.

- **A suspended voter can commit its own suspension** (seed 155 of `TestLossIsNeverHidden`). It woke just then, and acknowledged the entry, which the other follower lacked. "Both remaining voters have every commit" was false,
  and one wiped disk lost four lines with no report. A voter is now first made a learner, which must still be heard, and is let go by a second entry that needs both of the others.
  Our first guess at that seed was wrong: we thought that a half-refilled disk had restarted and passed for intact. That could happen too, as a test then showed, so the floor is now on disk.
- **A coordinator's own pledge made it forget who was there,** so no takeover ever finished.
- **The term did not rise when the preferred leader was the absent one.** Raft ignores the message that raises it if its sender is no member. Raft then panicked on a commit index beyond the log.
- **A node that had left and been added again was promoted before it had joined,** on a late acknowledgement. Two of four voters were then stuck.
- **Asking for a learner again and again starved the suspension** of the dead voter that the learner was waiting for.
- **A candidate that learned of its own suspension went on to win,** and then led as a learner (seed 232, with old disks and moving replicas).
- **Copies of a new cluster's disks, from just after its first start, founded it again** (seeds 695 and 1629). Only a disk that has never joined now counts as a founder's.

To run more seeds: `BERTH_SOAK=1 go test ./internal/store -run 'OldDisks|LossIs|OneDisk|Crashes|Restarts' -timeout 0`.
