# A list of datacenters was met while an earlier move still sent pages without it

This was found by reading, before the code was released.

**How it showed.** A move takes the list for its pages when it begins. In a test, one that began just before the list sent 13 more pages with none after its shard had reported the list as met. Any datacenter would have relayed those.

**Cause.** The search waited for versions in flight, but a move is not proposed until all its pages have been answered. A move between two listed datacenters leaves nothing outside to be counted either.

**Fix.** A change's mark has the list that it began under, and a search does not begin while one with another list is yet to be proposed. Waiting for all marks would never end in a namespace that keeps destroying actors.
Giving each page the latest list would still send the pages of a move whose target is outside.

**A second bug: the time that `declare-lost` prints.** It left out the lists that the silent datacenter is not in, though that may have actors which are yet to move in, and whose copies are older. Every home has a stream for every list, so all now count.

**Tests.** `TestAListIsNotMetDuringAMoveThatBeganWithoutIt` and `TestTheTimeOfACopyCoversActorsThatAreYetToMoveIntoAList`.
