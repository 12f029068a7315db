# A home that heard that it was lost showed a replicated kind's uncopied state

**How it showed.** By reading, and then in a stage test. A home was cut off with one Save of a replicated kind committed and not copied, and was declared lost. When the cut healed, it answered an inspection with that write, which the actor's next home lacks.
A post could leave in the same way. The window is one commit: the declaration must come between the request and its turn to wait for the copy.

**Cause.** The home has nothing to wait for once an actor is no longer its own, since a move has put the state in another datacenter, and a destroy leaves none. A declaration of loss also makes an actor no longer its own, and copies nothing.

**Fix.** An orphan's state counts as not copied. The simulator had missed it, since it stops checking what such a kind lets out once any datacenter has lost data.

**Test.** `TestAHomeThatIsDeclaredLostShowsNothingUncopiedOfAReplicatedKind` in `internal/shard`.
