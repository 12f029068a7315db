# A batch that was too large panicked every leader in turn

**How it showed.** One burst of creates with keys of 1 KiB, from an ordinary client, panicked nodes in every datacenter: `a batch of 25541177 bytes is over MaxBatch`.
They panicked again at each restart. So did a busy host's death, 186,000 saved outboxes, and a loss of data at a shard with many sockets.
With 15,000 votes in flight, the first page of a survey was too large to send, and a power cut never ended.

**Cause.** A leader ended a batch only between frames. All the timers that were due, and all that one commit released, wrote into one batch, and several loops wrote once
for each vote, suspect or outbox. Nothing bounded the undecided versions. The store panicked at such a batch, and what had made it was still on disk for the next leader.
Two earlier cases had been fixed singly.

**Fix.**

- Each timer, and each function that waited for a commit, is an event of its own, and a full batch is proposed between events. Timers wait while eight batches that they filled are in flight.
- Each loop over a table lets the batch end between its steps, or is bounded. The sweep of votes is skipped above 4 MiB. A host's death records 4 MiB of suspects, and the rest are found when their calls are repeated.
- What must be atomic has a fixed size. A loss clears the table of audiences with one write, and voids the remains of destroyed actors by its number.
- A rejoin saves its votes first, in as many batches as they need, and its end after them. The changes that it is in doubt of go with the votes, as intents. A leader that finds only some rejoins again.
- A survey sends votes in pages. It then reads the change log as far as it went at the last of those, so it misses no version that was decided in between.
- A namespace may have 2 MiB of undecided versions at a shard, divided by the number of namespaces that have any. Further creates, adoptions, destroys and moves are refused as `overloaded`.
  Only the proposer asks, so a voter may have as many as all datacenters have proposed.
- The store ends the term of a leader that proposes too much, and logs an error. A loop that is added without a bound can stall its shard, but cannot end the process.

The option that lost was to cut any batch wherever it reached the limit. That needs no care in loops, but a crash could then keep half of an event, and the mistake would be a wrong answer instead of a stall.

**Tests.** In `internal/shard`: `batch_bound_test.go`, `suspects_batch_test.go` and `versions_in_flight_test.go` have the first cases. The bound now keeps some of those from getting near the limit,
so `undecided_test.go` starts from a disk that already has 16,000 votes. In `internal/shard/lead`, `bounds_test.go`. In `internal/store`, `TestABatchThatIsTooLargeEndsOnlyItsTerm`.
On a cluster, `TestAHostsDeathCannotPanicANode`, and eight more in the soak. Every stage of `internal/shard`, the simulator and `test/hostile` fail on a batch or a frame that is too large. One seed in seven has the longest keys, and so do both fuzzers.

`TestAHostsDeathFitsInABatch` and `TestALossOfDataFitsInABatch` made their actors with 64,000 creates a second, some of which are now refused. They ask again for those, and so still have as many actors.
`TestATenantsOutboxesCannotPanicEveryLeader` passed on a cluster with this fix. It has since been deleted, because [a later one](saved-parties-stop-node.md) refuses the 195,000 parties that it began with.
`TestTimersThatAreDueTogetherWaitForTheStore` takes its place, with four times the bytes.
A cluster that the old code had put in the crash loop, with 23 exits in 25 s, was given the new binary. No node ended after that, and creates succeeded.

**Found by an attack on the fix.** The sum of all namespaces' shares was bounded at 32 MiB. A Grant lists a mark for each undecided destroy, and its holder saves them in one write.
So 15,000 destroys in 15 namespaces, with the longest keys, made a batch that was too large in the other datacenters. The sum is now 16 MiB, at which the marks fit,
and at which the votes of five datacenters fit what the store lets wait. The test is `TestTheMarksOfAllUndecidedDestroysFitInABatch`.

The places where a batch may now end were checked with a changed simulator, which ended a batch at each of them, and often the term too. 1,500 seeds lost about 3,400 terms that way, and none failed.
The changes to the three tests above were checked independently. The two that ask again are as strict as before. The replacement of the third has no outboxes, and covers only the timers that they set.

**Cost.** One namespace can have about 12,000 creates with short keys under way in a shard, or 1,000 with the longest. A survey takes one more round trip for each 512 KiB of votes.
`Survey`, `Surveyed` and `Remains` have new fields.
