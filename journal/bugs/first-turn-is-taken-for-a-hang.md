# A new leader's first turn was taken for a hang

**How it showed.** Before any release. While 10 million actors were being created on 35 machines, placement moved some leaders. Shards then changed leader again and again, 404 times in all, and some of their actors failed over with no fault.
Of 44 warnings that a leader was stuck, 40 came exactly 1, 2 or 4 s after its election.

**Cause.** A term begins with a scan of the votes, which sorted every dead vote that was still in the write buffer: 401 ms after 200,000 creates, on one machine. That this was the whole second is not proven.
The watch on turns then gave the shard to another node, which had the same to do.

**Fix.** A scan passes over the writes that one erasure covers, and takes 49 ms. And a term's first turn has 5 s, since giving the shard away cannot shorten it.

**Tests.** `TestATermsFirstTurnMayTakeLonger`, and `TestShardsActAsSeparateMaps` with the mutant `store_scan_skips_beyond_an_erasure`.
