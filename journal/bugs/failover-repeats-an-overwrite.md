# A failover made one overwrite take effect twice

Found by an outside test of leads from a review.

**How it showed.** A home died after an overwrite had been copied, and before it was answered. The actor failed over and took about 25 `replicated` writes. The command then overwrote it again, and exited with 0.

**The cause.** A repeat is known by the token in the note, which no copy had. A loss's own note dropped it too.

**The fix.** The note is copied, and each new note lists the last restores. See [the rule](../notes-travel-with-copies.md).

**What lost.** Keeping `Token` through a loss would strand the actor, since a note with a token needs no release.

**Cost.** The note is sent with each delta of an actor that has one.

**Test.** `TestAnOverwriteIsNotRepeatedAfterARecovery`.
