# Why a create still waits for three commits
<!-- topic: Speed -->

## The problem

Beyond its round trip a create waits for three commits in a row: the proposer's vote, a voter's vote, and the decision.
Each takes 2 to 7 ms under load, and new keys set the number. We looked for one to take off the path, and **found none that keeps the promises**.

The explorer now has a leader that does not wait and is then deposed, losing the write (`haste_test.go`). This prints each story below:

    go test ./internal/shard/consensus -v -run EachCommit

## Answering before the decision is durable

The three votes are on three disks, so this looked safe. A leader that inherits its own claim would be *unsure*, as after a rejoin, and recovery would keep that claim
as a candidate. We expected to pay only in liveness, for a contended key with two datacenters down.

It costs P2. a and e race. b votes for a and c votes for e, so d's vote decides. a's leader dies, and d and e are lost.

| | a | b | c |
|---|---|---|---|
| d voted for a, and a's caller was answered | claimed A, unsure | voted A | voted E |
| d voted for e, and e's caller was answered | claimed A, unsure | voted A | voted E |

The disks are the same and the right answers differ. The explorer loses an acknowledged create whichever way ties go. Today a's disk tells the two apart, which is
the whole reason that three of five are enough. A leader that forgets is a third loss, and one dead machine is all it takes.
With one datacenter lost the same scope is safe, so a test with a single fault would never have shown this. We stopped here, and did not go on to model a deposed leader that decides later.

Three repairs failed on paper:

- **Answer early only on a fourth vote.** That is Fast Paxos's quorum, and the third-nearest datacenter is 15 to 55 ms farther for all but ap-northeast.
- **Name the two voters in the claim.** It helps only if any two such quorums share two members or a proposer. us-west's and eu-west's share just us-east.
- **Voters answer twice, before and after their commit,** and the proposer commits "I may decide" in between. The tie comes back if d's leader is deposed as well.

## Sending the claim before it is durable

a claims, b and c vote for that, and a's leader is deposed before its own vote commits. The next one knows nothing, and votes for e's claim, which wins with d's vote.
b, c and d then recover. They see two votes for A and one for E, neither proposer is among them, and they choose A. **That takes no lost disk at all.**
Recovery counts on a proposer having voted for itself.

So a new leader must give no first-round vote until it knows what its predecessor may have claimed. We designed that as far as this, and built none of it:

1. A claim carries its leader's term. A voter records the newest term that it has met, and refuses older claims from then on. A vote names the term that it answers.
2. The new leader asks *every* other datacenter for the votes that it holds for this one's claims. Until then it takes the slow path.
3. That is not enough: the others may have recovered the forgotten claim, decided it and dropped their votes, while a vote for the rival is still on its way.
   So it must ask twice, and catch up on every feed in between.
4. That is not enough either if one of them is lost meanwhile, with the only feed that had the decision. So the survey can be torn, as in `lost-data-in-consensus.md`.

That is a second rejoin, run at every election, and each step was found by breaking the one before. A shard that changed leader just as a datacenter went down would lose its fast path until that one was back.
The gain is one commit in three for one class of operation, and at full size calls to sleeping actors were no faster (p99 74 ms against 72: `full-size.md`). We left it.

## What is left

- A call that creates already shares one commit between the decision and the placement. `internal/shard/testdata/create_and_wake.txt` now shows that.
- The commits themselves can be shorter. `create-cost.md` has what a write loses by waiting for its batch.
