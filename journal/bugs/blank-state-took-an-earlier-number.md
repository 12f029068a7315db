# A blank state took the number of an earlier stay

The simulator found it, in one of 800 mixed seeds with a standby, before the code was released.

**How it showed.** A datacenter came back on old disks, on which an actor still lived there. Its survey taught it, in one batch, that the actor had left and come back, and then that it had left again.
It had none of the state of the second stay. Yet it kept an empty copy under that stay's revision, which ranks above every real state of the first. A recovery that found nothing newer would have run the actor on nothing.

**The cause.** A state with no entries and no number has no revision. `Table.Revision` read the number from the store, so as to match the entries, which can only be scanned once they are durable. The first stay's number had been deleted in the open batch, and the store still had it.

**The fix.** It reads the number as written (`shard/states/number.go: Revision`). The sender had the same shape when it opens a state, and now waits if the stored number is above the one that it has queued.
`TestTheNumberOfAnEarlierStayGivesABlankStateNoRevision` fails without the first.
