# A restart elsewhere failed tasks whose copy was whole

Found by a reading of the journal, which had it [as a price](finished-steps-ran-again-after-two-losses.md).

**How it showed.** A home was lost just before or after another datacenter had restarted. A replicated kind's tasks failed with `state_lost`, though their copy had all that they had let out.

**Cause.** A holder that has restarted may have gone back in time, so its copy was not called the newest.

**Fix.** A holder now trusts its restart as a home trusts its own: if its disks were whole, every datacenter that is not lost has answered its rejoin, and no witness has shown a loss (`directory/failover_homes.go: onlyRestarted`).
A failover, which tells the actor of no loss at all, still counts every restart.

**Cost.** If the holder does go back, by so little that only the lost home could tell, a step from that last half second runs again. The actor is told of a loss.
That takes [an unwitnessed rollback](unwitnessed-rollback.md) of one datacenter and the loss of another, and the first alone does the same to that datacenter's own tasks. The two runs look alike, so no rule serves both, and only the plain restart is within the assumptions.
`Progress` and `FailoverHome` have a new field.

**Test.** `TestAWholeCopyIsCalledTheNewestThoughItsHolderHasRestarted`, which also requires the doubt on old disks, and on those that may lack commits.

**Undone, so the bug is open.** [A second reader](../proofs-and-tests-checked.md) showed that to trust the restart trades a failure that is told for a finished step that runs again, if the holder's disks went back unseen. That is worse. Its expected failure is back.

**Why no rule keeps both promises.** In one run the standby loses power, and the home is destroyed before it has copied to it again. In the other the standby first takes one more Save, with a finished step that the home then lets out, and comes back on disks from before that Save.
Only the home and the standby ever knew of that Save, so all that is left is the same in both runs. If the task goes on, the second runs a finished step again, and if it fails, the first fails a task whose copy was whole.
A third witness of each Save would tell the two apart, and would make every replicated write need three datacenters, which a cluster of two does not have. The doubt ends once the home has copied its state again, so it takes a loss within seconds of the restart, or before it.

**A third datacenter does not help,** while a replicated kind goes on with only its home and one holder in reach, as it must when one of three is down. This was reasoned, and nothing was built.
Cut those two off from all others, however many, before the two runs above. The others then see the same in both, and what they heard earlier says nothing of the last Save. A lease from a third changes nothing: either the pair stops when it ends, or goes on unwitnessed.
Nor can a datacenter that restarts be cleared for never having been the standby. It may have stood in for a silent one during such a cut, and only its own disks would say so.

**That proves it only for two or three datacenters,** as [a later reading](../last-reading.md) found. Among four or more, a home and its holder are no majority, and nothing promises that a replicated kind goes on there.
So a third datacenter could note the number of each Save before its step is let out, and a recovery could ask for that. It would cost each such Save the trip to the second nearest datacenter, and stop the kind wherever there is no majority. It was not built.

**What could still be narrowed,** and why it was not:

| Case | Why it stays |
|---|---|
| Four or more datacenters, and a restart of one that was never a holder | A home would have to name each holder to a majority before a step is let out, as it does for failovers. A replicated kind's change of standby would then need a majority, which it does not today. |
| A restart after the holder has saved the home's declaration | Its disks then have all that the home sent. But if it and the adopter both went back to before the adoption, a finished step would run again where the task now fails. That is the trade that was undone, for the seconds until the actor is recovered. |
