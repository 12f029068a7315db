# A named call with another body charged again after a long gap

Found by an outside test of repeated work.

**How it showed.** An alarm charged under one ID, with the time in the body, and then failed before that call for 11 minutes. The next run charged again.

**The cause.** A note was found by the call's idempotency key, which names the body. The repeat got a new note, and the target's marks had expired.

**The fix.** At first, calls with one ID, actor and method shared a note. Notes are gone now, and [the target's marks last until the work is over](../repeated-work.md).

**The tests.** `TestANamedCallWithAnotherBodyIsRefusedAfterALongGap` and `repeated-work.test.ts`.
