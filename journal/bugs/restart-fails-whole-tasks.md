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
