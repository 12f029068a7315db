# Reads saved their whole replies

Found by an outside test of the SDKs. The fix of [another bug](retried-read-fails-beside-old-host.md) had bred it.

**How it showed.** 1,500 reads of 900 KB, each with its own idempotency key, left 1.35 GB in a tiny actor. It then took 4 to 5 s to wake.

**The cause.** A handler that had called others kept its reply at any length, in case one of those was on an older host.

**The fix.** It keeps at most 16 KiB. The host is not told the release of the hosts that it calls, so it cannot keep only the replies that need it.

**The tests.** `TestAReadThatHasCalledOthersSavesNoLargeReply` and `repeated-work.test.ts`.

**The cost.** The other bug is open again for longer replies.
