# A deposed leader that had just thawed let a revoked subject in

**How it showed.** A tester who attacked [the last fix](minority-misses-revocation.md) froze some leaders during a revocation, in datacenters of five, three and three nodes, and thawed them while all other nodes were frozen.
With a former leader from each other datacenter, two nodes saved 89 to 100 of the subject's writes, in three runs of three. With the former leader of their own shard 0, three nodes saved 356 and 396. That broke S5.
A freeze of under 4 s did it too: nodes that were still current at their thaw served the subject until 8.8 s after the revocation.

**Cause.** A node said that it led if its view said so. Raft checks its quorum by counting ticks, and a frozen process has none. So a leader that was deposed long ago believes that it leads for a second or two after its thaw.
Shard 0 also answered a `Census` at once if it had nothing in flight, as at a thaw.

**Fix.** One rule covers both questions: a leader answers only after a batch that it proposed since the question arrived has committed (`node/admin/canvass.go: onCanvass`, `shard/namespace.go: onCensus`).
The store guarantees that no later leader had been elected by then. The asker counts its 5 s from before it asked, so they never run from later than a moment at which that leader led, whatever was frozen.
A node that leads several shards confirms the lowest, since the asker may take its answer for shard 0's. A node asks itself as it asks the others.
Commits may be slow, so a canvass that has no leader's answer after 1 s now goes on for up to 3 s, and repeats its questions.

The tester's two cases then saved no write, in three runs and two. After short freezes, service ended within 3.8 s of the revocation.
The rules about silent nodes stay. They say which leaders are enough, and this one says who is a leader.

**Options that lost.** The store's lease lasts 3 s, so a shorter freeze would keep it, and the 5 s could become 8. Disbelieving a node for a while after it notices a pause has the same gap, and misses a leader that is only cut off.

**Tests.** In `internal/node/admin`, `TestALeaderThatCannotCommitSpeaksForNobody`, `TestANodeThatBelievesItLeadsShardZeroConfirmsThatShard` and `TestSlowCommitsDoNotMakeANodeRefuseTenants`. In `internal/shard`, `TestALeaderThatCannotCommitKeepsNobodyCurrent`.
The mutants are `admin_believes_a_thawed_leader` and `shard_answers_a_census_unconfirmed`. The older tests keep their expectations.

**Cost.** Shard 0 commits up to once more each second for each node of its datacenter, also when idle. A node that returns waits for one commit more.
If no leader that counts can commit within about 2.5 s, nodes refuse tenants with `unavailable`. The measurements are below.
No format or protocol changes. An older node still answers without a commit, until it is upgraded.

On real processes, nodes refused tenants for no longer than before: at a first start, with one node killed or restarted, after pauses of 1 to 6 s of one node or of all, and in a cut, also with a node killed or restarted there.

**Slow disks cost more than this page first said.** A tester of revocations delayed every sync of every node, in three datacenters of one node each. Every shard went on committing.

| A sync takes | Before (`fd780afd`): lookups refused; writes that succeeded | After (`8ac2094a`) |
|---|---|---|
| 1.4 s | 0 of 117; 8 of 8 | 12 of 117; 8 of 8 |
| 2.0 s | 0 of 117; 6 of 6 | 45 of 118; 2 of 4 |
| 2.8 s | 0 of 117; 2 of 4 | 100 of 118; none, and the host was lost |

With three nodes in one of the datacenters and syncs of 1.3 s, 13 of 405 lookups were refused, against 0 of 406. None was refused with syncs of up to 0.9 s.
A leader's answer waits for the sync in progress and then for its own. It is good for 5 s from the question, and a node has one question open at a time, so two successive waits must total under 5 s.
A node that is not current also drops its hosts' frames, so hosts that used to keep their leases now lose them. The fix is kept.

**Questions now overlap.** A node begins a canvass every 1.5 s while its namespaces are near their expiry, and each waits up to 3.5 s for a leader. So commits of 3 s cause no refusal, and ones of 3.5 s only a short one when they begin.
`TestSlowerCommitsDoNotMakeANodeRefuseTenants` shows it; the table was not measured again. A node that hears no leader has up to three canvasses open, and asks that much more.
No design allows a commit of 5 s, since the answer would be older than a revocation may take.

**What held.** The same tester ran a build with the race detector under churn. In 11,424 writes, 12 revocations and 15,297 tries by revoked subjects there was no wrong answer.

**Expected to fail,** for what is left: `TestCommitsOfFourSecondsDoNotMakeANodeRefuseTenants`, for slow disks.
