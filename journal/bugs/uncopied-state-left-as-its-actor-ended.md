# A replicated kind showed uncopied state just as its actor left or ended

None of these was released. A wait for a copy ends when the actor has moved or been destroyed, and that was too simple in three ways.

| How it showed | Fix |
|---|---|
| Posts left when the leader learned of the end, before that had committed. The decision may count the leader's own vote, which a crash would take back. | The wait ends once the binding is durable. |
| An earlier leader's posts must be read before the batch that erases them, and were also sent then (seed 923241257506293542, in a move). | They are read then, and sent after the commit. |
| A cut-off home read an inspection, and heard of the tombstone while it proved its lead. A tombstone needs no failover lease, so it showed a write that the failover had dropped. | Inspections and tasks' output go by the binding under which they were read. |

**A wrong guess.** Seed 896357098694822804 showed posts just before a destroy committed, and was taken for a race in the checker. The checker was right: nothing may leave that rests on a binding which is not durable.

**Tests.** `TestAPostThatWasNotCopiedWaitsForItsActorsEndToCommit` and `TestAFormerHomeShowsNothingThatItReadBeforeItHeardOfTheFailover`.
