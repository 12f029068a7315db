# Work whose call was long in doubt failed for good

Found by an outside test of repeated work. It came with the fix for [failing-alarm-charges-again](failing-alarm-charges-again.md), and was never released.

**How it showed.** After host outages of 11 minutes, 22 to 26 of 34 jobs stayed unfinished, each failing with `idempotency_key_reused`. Alarms and tasks are promised to go on through outages and cuts.

**The cause.** The target had let its receipts expire, so nobody could tell whether the call had taken effect, and it was refused in every later run.

**The fix.** [The target keeps the receipt until the work is over](../repeated-work.md). A call that has none has not taken effect, and runs.

**The tests.** `TestACallIsNotRepeatedAfterALongGap` and its like in `repeated-work.test.ts` now require that the alarm ends, whatever the size of the reply.
