# The store: old and empty disks
<!-- topic: The protocol -->

[One rule](vouching.md) has since replaced the doubt and the override that this page describes.

Raft trusts a replica to remember its votes and acknowledgements, and a disk cannot tell that it is old.
The design's rule is that a starting replica hears both peers first, and then votes only in a higher term,
for a log at least as new as theirs. `internal/store/rejoin.go` has it. Writing it down raised these questions.

**Which log end does a peer report?** Not what is on its disk. A leader sends entries while it syncs them, so B can
acknowledge one, be wiped and ask, all before the leader's sync ends; the leader then commits on B's old word.
Not what is in memory either: a crash could lose that, and leave B waiting for entries that nobody has.
So a peer notes the end in memory, and answers once that much is durable. For the same reason a candidate asks for
votes only when its new term is durable.

**What if the peer that had the entries is wiped next?** A replica that is behind and has had no leader for a second
asks again. If no disk has them any more, it goes on in doubt. So it does if two disks are blank, or on an override.
It cannot know whether those entries had been committed, so a shard can be Suspect with nothing lost. The simulation does hit this.

**Who reports the doubt?** The replica that has it may not be the next leader, and that leader may die at once.
So doubt travels with votes and acknowledgements, and a leader that hears of it commits an entry that says so before it is Elected.
Every Elected is then Suspect until a batch that is not empty commits.

**What about the peer that an override left behind?** It may have committed entries that the shard has gone on without.
etcd/raft acknowledges any append below its commit index without comparing, so that replica would silently differ for good.
The store compares, and fails with `ErrCorrupt`. Doubt also adds 65,536 to the term, so that the two histories do not share one; and an override goes to 2^28 at least, in case that peer alone remembers an earlier doubt.

**What is still not caught:** two disks lost at once, of which at least one comes back old rather than empty, while the third lags.
Nothing inside the datacenter can see that.

## Elections

Raft draws its election timeouts from a global source, and would stand whether or not the rule allows it. So only leaders
tick Raft, and followers are timed outside it: in order of preference, after 7 ticks of 100 ms plus their rank.
That also makes a seed replay exactly. Each rejoin deposes the leader, which stands again at once; the test allows it 2 ticks.

## Tests

The simulation runs the real nodes, log and Pebble on file systems that drop unsynced writes, with crashes inside disk
operations, old and empty disks, cuts, loss, duplication, reordering, slow disks and full ones.
`BERTH_SOAK=1 go test -run 'OneDisk|Crashes|LossIs' ./internal/store` was stopped after 2,710 runs, and on the final code after 1,568,
with no failure. To see that the tests can fail, eight mistakes were put in by hand:

| Mistake | Caught by |
|---|---|
| One peer's answer is enough | scenarios and seeds |
| Votes ignore the floor | scenarios and seeds |
| A replica stands while it is behind | a scenario |
| No new term | scenarios, and Raft's panic on a commit index beyond the log |
| The answer covers only what is applied | a scenario |
| Doubt does not travel | a scenario |
| The log is trimmed ahead of the flush | seeds |
| A follower acknowledges before it syncs | **nothing, at first** |

The last is a surprise that makes sense: a follower that loses unsynced writes is an old disk, and the rule repairs one of those.
`TestCommitWaitsForTwoDisks` was added, and catches it.
