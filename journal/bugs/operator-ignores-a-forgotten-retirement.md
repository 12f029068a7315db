# The simulator's operator did not declare a retired datacenter that a shard had forgotten

**How it showed.** `TestRetirement`, seed 4612248968380809284 on `0de3f7b8`: "no growth". A change of voters never ended.

**Cause.** One of two voters decided that a datacenter was retired, and its disk was wiped at the moment of that commit. So nobody ever heard of the decision.
The simulator switches the retired datacenter off on the first commit anywhere, and did so 25 ms later. The wiped voter then had to hear from a datacenter that was gone, and was neither retired nor lost to anyone.
It was right to wait, since that one might have been its only witness. The command said "start it, or declare it lost", and the simulator's operator did neither.

Real nodes would have gone on running here. But they can get into the same place, if the retired datacenter alone hears of the decision before the disk is lost.

**Fix,** in the simulator only. Its operator declares the datacenter lost if no remaining disk has the decision and one of them has lost data (`test/sim/retirement.go: declareIfForgotten`). The fault is as before, and the retirement must still end.
The seed then passes on that commit.
