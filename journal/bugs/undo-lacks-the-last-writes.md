# Undoing a restore lacked the writes that came during it

**How it showed.** By reading. `berth restore --at` archived the present state of every chosen actor, and only then overwrote them. With 100,000 actors the whole took 19 s.
An actor that was called meanwhile wrote on. The overwrite discarded that, as it is meant to, but no record had it either. So an undo went back to some seconds before the overwrite, and did not say so.
With 3,000 counters that were written without a rest, an undo lacked 61,284 of 176,505 acknowledged writes. After the fix it had all of 267,428. No call failed, and the longest waited 3.7 s, on three cores that those calls filled.

**Fix.** The overwrite names the number of the archived state, and the home refuses it if the stopped actor has another. The command then keeps that actor stopped, archives it again, and overwrites it.
[The archive's page](../archive.md#undoing) has the options, and why an undo became `--undo`.

**Tests.** `TestARestoreToATimeOverwritesOnlyWhatItHasArchived`, `TestASaveOnTheWayToAStopIsNotOverwritten` and `TestAnUndoTakesTheStateThatWasOverwrittenFirst`, with a mutant each.
`TestAnArchiveOutlastsKillsRivalsAndLosses` restores counters that never rest, and undoes that.
