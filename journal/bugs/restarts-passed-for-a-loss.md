# A failover amid restarts passed for a loss

**How it showed.** Mixed seed 918734362641318263: an actor was told that it had lost state, and its hook ran, though no disk had been lost. Three datacenters of one node had only been restarted.

**Cause.** After a restart a holder doubts its copies, so only the former home can show that the newest one is complete. That home had restarted too, and vouches for its disks only once every datacenter has answered its rejoin.
One was down, so it answered the search with a doubt. The search then waited seven seconds for that same datacenter, and went by the old answer, though the doubt was about to end.

**Fix.** A former home says when its doubt is of that kind (`Found.may_yet_vouch`). A search that is not complete, and has such an answer, starts again instead of reporting a loss.
To have the former home not answer until then would have held up every failover whose holders are enough.

**Tests.** `TestAFailoverWaitsForItsFormerHomeToFinishARejoin`, a mutant, and the seed.
