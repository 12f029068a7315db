# Replicated calls grew the sender's queue without bound

**How it showed.** By reading, and then in a test: with the standby cut off, 128 actors that had each answered one `replicated` call were all in a queue that has room for 32.

**Cause.** A call that waits is never refused for lack of room in the queue, since only 16,384 may wait at once. But its actor stayed there until the standby had acknowledged it. While the standby is silent such calls are answered by way of a third datacenter, and go on.
So each new actor added about 600 bytes for up to ten minutes, and each tick walked them all. At 10,000 such actors a second that is 3.6 GB. The queue for the third datacenter kept each for 30 s, also without a bound.
The lists of actors whose turn it is had the same fault: nothing took a destroyed actor out of them while the standby was silent.

**Fix.** An actor that was let in over the limit leaves as soon as nobody waits for it, and the scan finds it again as it would any that had not fitted. Each tick drops from the lists whatever has left.

**Test.** `TestCallsThatWaitDoNotGrowTheQueueWhileTheStandbyIsSilent` in `internal/shard`.
