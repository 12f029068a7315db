# A short rollback stops busy actors for 30 s

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../waiting-for-receipts.md). Even a short rollback stops busy actors for 30 s.

**Cause.** Brief receipts are not copied, so a copy may run only once those have expired.

**Left to try.** Copy digests of their keys, or admit first attempts meanwhile.

**Test.** `TestABusyActorServesSoonAfterAShortRollback` shows it, and is expected to fail.
