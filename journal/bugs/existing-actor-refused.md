# An actor that exists was refused as a create

**How it showed.** A datacenter had missed an actor's binding. Calls there got `unknown_actor_name`, `unknown_method`, `quota_exceeded` or `disk_full`, while the same calls succeeded elsewhere.

**The cause.** The directory took a local copy with no live binding for a key with no actor. A claim would have corrected that, but these refusals came before the claim.

**The fix.** `shard/directory/query.go: claim` asks a majority before it refuses. If that shows an actor, the query is answered with it.

**The tests.** `TestOnlyAKeyWithNoActorIsRefusedACreate` in `internal/shard`, with its mutant, and `TestAnActorThatExistsIsNotRefusedAsACreate` in the soak.
The first asks after 1 s, and not 5 s as it used to, so that it comes before the datacenter can have [caught up](stale-binding-never-corrected.md).

**The cost.** Such a refusal takes a round trip to a majority, as a call with `create=false` does.

The change to that test was checked independently: it asks the same, and the shorter wait makes it harder to pass.
