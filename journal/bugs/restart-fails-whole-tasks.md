# A restart elsewhere fails tasks whose copy was whole

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](finished-steps-ran-again-after-two-losses.md). After a loss, tasks can fail with `state_lost` though their copy was whole, if another datacenter has restarted.

**Cause.** A holder that has restarted may have gone back in time, so its copy is not called the newest.

**Left to try.** A way to tell a restart from a rollback. None is known, and trusting the copy could run finished steps again.

**Test.** `TestAWholeCopyIsCalledTheNewestThoughItsHolderHasRestarted` shows it, and is expected to fail.
