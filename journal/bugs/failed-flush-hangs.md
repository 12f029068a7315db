# A flush that failed left its node hung

**How it showed.** After a lasting error in a flush, other than a full disk, the node served nothing, never ended, and answered `/healthz` with 200.

**Cause.** Pebble repeats a failed flush for ever, and the store waited for it. Pebble also repeats a failed rewrite of a blob file for ever, and reports that only to a listener that the store did not have.

**Fix.** Any background error that fails the store also ends the wait for a flush (`store/state/state.go: backgroundError`), and a failed rewrite is such an error.
If a store that has failed still has not stopped after a minute, it ends the process (`store/run.go`).

**Tests.** `TestAStoreWhoseFlushFailsEnds`, and in the soak `TestANodeWhoseFlushFailsEndsOrIsRebuilt`. No test waits for the minute.

**Cost.** None. `/healthz` still answers 200 during that minute.
