# Journals outlast a burst

**Open.**

**Found by** the simulator, and measured by a reader who checked a change to [the light load's test](large-writes-outlast-a-surge.md).

**How it shows.** 200 calls leave their journals to a slow node. Over 5 s later, calls of a light load still take seconds, or are refused as `overloaded`. No answer is wrong.
Of 56 neighbouring seeds, 6 fail on `75e64305` and 19 fail now, so a fix has probably made it worse.

**Cause.** The node stays 1.6 to 2 s behind. Why more seeds fail is not known. The new failures are refusals, so look first at the [slowing of writers](overload-starves-the-copy.md).

**Test.** `TestALightLoadIsServedSoonAfterABurstOfJournals`, which is the light load's test as it was. The surge's test begins with the same burst, and one of its three seeds passes without that.
