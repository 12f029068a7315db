# A datacenter was retired with the only second copy of some state

**How it showed.** By reading, before any release. An evacuated datacenter stays the standby of state that no open datacenter may hold, and counts as emptied all the same. A retirement asked only whether it was emptied.
So an operator could evacuate one of two datacenters, add a third, and retire the first before the third had any copy. Changing a namespace's list, as the guide says to, gave the same order. So did retiring one while the only other was evacuated.
Replicated writes were then in one datacenter, and the command told the operator to erase the other's disks. The simulator's operator either evacuates or retires, and only one datacenter.

**Fix.** The step that makes a datacenter leaving also takes back that it is emptied, so it searches again. In that search it keeps nothing. A home prefers an evacuated datacenter to a leaving one as its standby.
Barring a leaving standby altogether lost: if the others are lost meanwhile, it is better than none.

**Its sibling.** After that search, a replicated call could still put its copy there if no other datacenter took it. In mixed seed 5487094091015442464 the datacenter was retired three seconds later with that copy.
A leaving datacenter now refuses copies, as a full one does, from when it proposes that it is emptied. A copy that it takes during a search makes it search again. So a replicated call that has nowhere else fails as retryable.
Barring it from the first step would have failed such calls for as long as the evacuation lasts.

**Tests.** `TestARetirementWaitsUntilKeptCopiesAreElsewhere`, `TestAReplicatedWriteDoesNotCountOnADatacenterThatIsAboutToBeRetired`, a mutant, and the seed.
