# A datacenter with full disks never learned a revocation that it had missed

**How it showed.** A tester of revocations filled one datacenter's disks until they refused overwrites, and cut it off for 5 s. Meanwhile a few actors were created elsewhere, and a subject was revoked.
After the heal that datacenter served the subject, and passed its writes on to actors elsewhere, for all of the 60 s that were watched. That broke S5.

**Cause.** The record could arrive only in the feeds of shard 0. A full shard takes no page of a feed that has a new actor's key, so it never got as far as the record. It still answered its nodes, which kept them current, so they never asked anybody else.
With room, the record also waited behind all the keys that the shard had missed.

**Fix.** Every 2 s each node sends a `Canvass` to one node in reach in each other datacenter, taking them in turn (`node/admin/canvass.go: keepComparing`). It learns the answer, which makes nobody current.
The same case then refused the subject at the first look, 5 s after the heal.

**Options that lost.** Taking only the namespaces' records from a refused page does not help, since later pages are never asked for.

**Test.** `TestANodeLearnsARevocationThatItsShardZeroHasMissed` in `internal/node/admin`. The mutant is `admin_hears_of_revocations_only_from_shard_zero`.

**Cost.** One small question and answer for each node and other datacenter, every 2 s. If their revocations or suspensions differ, the answer has every namespace's record.
No format or protocol changes: the question has a `seq` of 0, which an older node echoes.
