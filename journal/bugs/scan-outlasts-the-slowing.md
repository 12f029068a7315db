# The lag stays high although the writers are slowed

This is open. A test of the slowing found it: 1,500 actors offer 400 writes of 8 KiB a second to a sender whose queue has 64 KiB, the least that a node gives. Under a quarter were let through, but the lag still reached 26 s in 30.

The likely cause, which was not traced, is that the queue overflows before the slowing begins. The watermark then stands until a scan has passed every awake actor, and the scan shares a small window with the writes that are let through.

Counting bytes as well as Saves, so that probes do not pay for large writes, only took it from 26.7 s to 25.7 s.

`TestWritersThatOutrunTheCopyAreSlowed`, in `internal/shard`, shows it.
