# Large Saves that were dropped together came back together

**How it showed.** `TestEverySaveIsAnsweredThoughTheDiskIsSlow` failed once a shard's share of the hosts changed. Its 120 actors had been on 40 hosts, and were now on 120, so three times as many Saves of 512 KiB were in flight.
One had no answer for 29 s.

**Cause.** The leader drops what it has no room for, and each host repeats after exactly 3.2 s. About a hundred came back in the same 100 ms each time, of which eight to sixteen fitted. In between, the room went to actors that had just been answered.

**What failed.** Giving a Save more of the room for each time that it had been dropped left the longest wait at 25 s. The trace showed why: they had all been dropped equally often.

**Fix.** From its second repeat on, a bulky question's wait is up to half shorter, by its actor's ID, in both SDKs. The longest wait is 7 s with 120 hosts, and 6 s with 60, where it was 15. Hosts of 0.3.0 are as they were.

**Test.** The same, unchanged. It has a mutant.
