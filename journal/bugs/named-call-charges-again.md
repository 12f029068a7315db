# A named call with another body charged again after a long gap

Found by an outside test of repeated work.

**How it showed.** An alarm charged under one ID, with the time in the body, and then failed before that call for 11 minutes. The next run charged again.

**The cause.** A note was found by the call's idempotency key, which names the body. The repeat got a new note, and the target's marks had expired.

**The fix.** Calls with one ID, actor and method share a note. A reply in a note is saved with the start of its call's key, or one body would be told of another's success.

**The tests.** `TestANamedCallWithAnotherBodySaysThatItWasSentLongAgo` and `repeated-work.test.ts`.

**The cost.** 16 bytes in each note that has a reply. No release has saved notes.
