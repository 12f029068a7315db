# An actor that failed over from an emptied home was not held

Found by a reading of the documents, which had it as a limit.

**How it showed.** An actor failed over with no copy, from a home that had lost its disks and was never declared lost. Its hook ran at its next call, and could shut its backup out.

**Cause.** Its adopter went by declarations, and did not know of the former home's loss.

**Fix.** Each datacenter tells the others of the last loss that it has reported (`shard/directory/bulletins.go`), and [the rule for actors with nothing](hold-comes-too-late.md) counts those of its former homes.
That news is also in each answer to a recovery. One that finds nothing has heard from every datacenter, so the hold cannot come too late.

To hold for any new life of a former home was tried earlier, and undone: a mere restart begins one.

**Cost.** Such an actor waits for an operator. `Renew` and `FoundCopy` have a new field, which a node of 0.2.0 does not send.

**Test.** `TestAFailoverEndsNoHoldForARestore`.
