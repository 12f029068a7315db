# Journals outlast a burst

**Open.**

**Found by** the simulator, and measured by a reader who checked a change to [the light load's test](large-writes-outlast-a-surge.md).

**How it shows.** 200 calls leave their journals to a slow node. Over 5 s later, calls of a light load still take seconds, or are refused as `overloaded`. No answer is wrong.
Of 56 neighbouring seeds, 6 failed on `75e64305` and 19 later, so the [slowing of writers](overload-starves-the-copy.md) was suspected.
A second count, of the 19 seeds from each of the test's three, does not bear that out: 13 of 57 failed on `75e64305`, 16 with the first slowing, and 14 with that switched off. Eight fail alike in all three.

**Cause.** The node stays 1.6 to 2 s behind. In the five seeds that were traced, it took 800 to 1,080 journals' Saves after the burst had been answered, at 8 ms each. That alone is more than the 5 s that the test allows.
The simulator's parts are too small to take turns as real ones do, so all 200 journals have a Save at the node at once.

**Left to try.** Let a journal for which a call waits go before those that are only being applied. Those would then need a bound on how long they can be starved.

**Test.** `TestALightLoadIsServedSoonAfterABurstOfJournals`, which is the light load's test as it was. The surge's test begins with the same burst, and one of its three seeds passes without that.
