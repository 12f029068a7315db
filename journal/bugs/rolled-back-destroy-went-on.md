# A destroy that had been rolled back went on

**How it showed.** Mixed seed 5478347643611960715 crashed a leader: `directory: claim ... does not follow ...`.

**Cause.** A cut-off home began a destroy, and waited for the others to know of its mark. They failed the actor over meanwhile, and the destroy timed out.
`Unmark` keeps a mark while a version of its key is in flight, and with it the mark's callback. After the heal that callback revived the change, which was no longer in the home's table, so the key's new version could not end it.
Its timer then proposed a tombstone for a version that had been decided.

**Fix.** The callback does nothing unless its change is still the key's current one, as those of moves and restores already did. An enrolment for failover had the same gap.
To clear the callback in `Unmark` would also stop the reminders of that mark, and was not tried.

**Test.** The seed is in `TestSeedsThatOnceFailed`. No test reaches the enrolment's case.
