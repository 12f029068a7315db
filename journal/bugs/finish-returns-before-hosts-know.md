# `berth upgrade finish` returned before the hosts knew

**How it showed.** An outside test of the operator's tools started tasks as soon as the command had ended. Up to 24 of 36 were refused for good, with the advice to run that command.

**Cause.** It waited only for nodes. A host hears of the version with each shard's next lease.

**Fix.** It then waits out the longest lease, also when it is repeated (`node/admin/upgrade.go: FinishUpgrade`). No host can run an actor on an earlier one after that. Making the refusal retryable lost, since callers would then wait in vain before any upgrade.

**Test.** `TestAnUpgradeIsFinishedOnlyOnceEveryHostHasHadANewLease`.

**Cost.** The command takes about 3 s longer.
