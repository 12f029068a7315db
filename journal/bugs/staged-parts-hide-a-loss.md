# An actor forgot that it had lost its state, if its hook died amid a large write

**How it showed.** An actor has lost all its state. Its hook for lost state rebuilds more than 2 MiB from another source, and the host dies after the first part has been staged.
The next generation deleted that part, ran no hook, and answered calls from an empty state. Nobody was ever told of the loss.

**The cause.** Both hosts took an actor for lost only if it had no entry at all. That was right while a hook's first Save was also its last. We found it by asking what else gives meaning to an actor's *first* Save.
The simulator could not: its hook for lost state writes too little for a journal.

**The fix.** Parts with no mark do not count. A lazy actor cannot see whether it has keys, so it compares the home's size with that of the parts.
To have the first part save a mark of the loss as well would have needed a new entry, since `b` means older state.

**What the fix broke.** An actor whose first write was only staged when it failed over now passed for lost, in 4 of 75 fresh seeds. A home already gave an age to a complete copy that was empty. It now does so for one with only parts, and the simulator requires that.

**Tests.** Two stories of `test/transcripts/journal.txt`, in both cores, and the mutant `host_takes_staged_parts_for_state`.
