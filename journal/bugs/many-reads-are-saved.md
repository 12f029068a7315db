# Many keyed reads kept an actor from waking

Found by an outside test of late fixes. It is what [long-reads-are-saved](long-reads-are-saved.md) left.

**How it showed.** 90,000 keyed reads of 16 KB, through a handler that calls another, left 1.37 GB in a tiny actor. After its host was replaced, calls to it timed out for 22 s.

**The cause.** Each such reply was bounded, and their sum was not.

**The fix.** An actor that has 32 MiB of receipts saves no read's reply of over 1 KiB. It stays [in its host's memory](old-clients-reads-stop-writes.md).

**The tests.** `TestReadsThatCallOthersDoNotFillTheirActor` and `repeated-work.test.ts`.

**The cost.** Such an actor meets [the error beside an old host](retried-read-fails-beside-old-host.md) from 1 KiB. Shorter replies still add up, as those of writes do.
