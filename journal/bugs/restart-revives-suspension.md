# A restarted node brought back a suspension that had ended

**How it showed.** A tester of revocations filled one datacenter's disks, and cut it off between a suspension and its resume. After the heal its nodes served the namespace.
A node that was then restarted answered a good token with the final 403 `namespace_suspended` for about 1.8 s, in six restarts of six. In a second cut it did so for all of the 12 s that were watched.

**Cause.** The full shard 0 still had the suspension, and [only the nodes' memory](full-datacenter-misses-revocation.md) had the resume. `blocked.json` kept only records that block somebody.
A canvass compares only those too, so the restarted node got no records from it, and took shard 0's old one for news.

**Fix.** Both parts only give a node newer records, and a node never goes back to an older one, so neither can hide a later revocation or suspension.

- A namespace stays in `blocked.json` once it blocks nobody (`node/blocks.go: keepBlocks`). That covers a restart of every node that knew.
- A node that is not current asks each node of its own datacenter for all its records, until that node has answered once (`node/admin/canvass.go: sumFor`). That covers one that was away for the whole suspension, or has an empty disk.

The tester's case then gave no 403 in four restarts, one of them in a cut.

**Options that lost.** Asking a neighbour every 2 s leaves the wrong answer for that long. A sum over all records would change the protocol.

**Tests.** `TestARestartDoesNotBringBackABlockThatHasEnded` and `TestOnlyOneRecordIsSavedOfEachNamespaceThatHasBlocked` in `internal/node`, and `TestANodeThatMissedAWholeSuspensionDoesNotTakeItForNews` in `internal/node/admin`.
The mutants are `node_forgets_a_resume` and `admin_misses_a_whole_suspension`.

**Attacked.** At first the node asked other datacenters too. With 11 MB of records and links of 12 MB/s, a tester then had two nodes refuse every call for all of the 23 s that were watched after a heal, while 517 MB were sent.
The answers came after the canvass had ended, and the next asked again. Only neighbours are asked now: `TestANodeThatReturnsDoesNotAskOtherDatacentersForAllTheirRecords` failed before.
So if no neighbour knows of the resume either, a node can still apply the old suspension until it next compares with another datacenter, which it does every 2 s.

**Cost.** The file has one record for each namespace that has ever blocked anybody, so at most 4,096, and is written again when one of them changes.
A node that returns gets every record from each of its neighbours. That is 12 MiB from each at the limits.
No format or protocol changes.
