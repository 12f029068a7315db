# The console never called a home up to date while it kept writing

**How it showed.** `TestAWhiteboardSurvivesItsDatacenter` failed once, on a very busy machine. For 60 s the console did not show the copies of us-west as "Up to date".

**A wrong guess.** The test also fails if shards choose different standbys, which a busy machine might cause. Pausing and stuttering nodes at the start, in five ways, never brought that about. The log spoke against load too: the test had reached that line in five seconds.
The guess did lead to a real weakness, which is now mended: [a first choice was never revised](../sending-to-the-standby.md#a-nearer-standby).

**The cause.** The console said "Up to date" only for a lag of exactly zero. Each open whiteboard pings once a second, and the answer is a Save. The lag is measured just before each sending, so it is above zero after any interval with a Save.
The console also asks once a second. So the three clocks keep their phases, and whether it ever sees a zero depends on when the pages were opened. With the test made to print the tile, 47 of 50 samples read "81 ms behind" to "240 ms behind". A real home is never idle, and would never have been shown as up to date.

**The fix.** A lag of at most one interval between sendings now reads "Up to date", since nothing is overdue then. The status and the metric still give the number.

**Test.** `TestAWhiteboardSurvivesItsDatacenter` now also requires that no such lag is shown while three pages ping.
