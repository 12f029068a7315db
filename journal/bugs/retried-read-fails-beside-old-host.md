# A retried read failed, if it called a host of 0.2.0

Found by an outside test of upgrades. The fix of [another bug](repeat-charges-and-says-sold-out.md) had bred it.

**How it showed.** A client of 0.2.0 read 2 KB over HTTP, from an actor that read another on an old host. A connection broke, and the client's own retry got `idempotency_key_reused`.

**The cause.** The repeat of a call that wrote nothing may only read. An old host cannot promise that and runs nothing, so the repeat gets the first reply. That was not kept if it was over 1 KiB.

**The fix.** The reply of a handler that has called others is kept up to 16 KiB. At first it had no bound, which [filled disks](long-reads-are-saved.md). To let such a repeat call freely would have brought the other bug back.

**The tests.** `TestARepeatedReadThatCallsAnOlderHostGetsItsFirstReply` and `repeated-work.test.ts`.

**The cost.** Such a read under its caller's key saves its reply. It does not once [a quarter of the room for receipts is taken](old-clients-reads-stop-writes.md), and until half is, its repeat beside an old host still gets that error.

**Longer replies.** A reply that is not saved now stays [in its host's memory](old-clients-reads-stop-writes.md), where a retry after a broken connection finds it. `TestARepeatedReadThatCallsAnOlderHostGetsItsFirstReplyHoweverLong` failed before.

**What that left.** The repeat still gets that error on another host, or after 4 MiB of other such replies. It writes nothing. `TestARepeatedLongReadThatCallsAnOlderHostGetsItsFirstReplyOnAnotherHost` is expected to fail.

**Ended** in 0.4.0, whose nodes [refuse such hosts](../one-predecessor.md). The test of what was still open went with that.
