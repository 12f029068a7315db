# A part of a restore that took effect was told "no"

**How it showed.** A review of the fix for [half-closed streams](half-closed-stream-succeeds.md) found it on separate processes. A proxy closed its side for writing 30 ms after a request of `berth restore --overwrite`, whose actor's home was in another datacenter.
The node answered `unavailable` with `executed: "no"`, and the actor's state was overwritten.

**Cause.** A node stops waiting for the home when its caller seems to have left, or after 9 s. It then gave the error for a shard that was never reached. `berth restore` repeats such a request, so only a program that uses the route itself could be misled.

**Fix.** That error says `"maybe"` (`node/admin/backup.go: Restore`), as it does for a hold or a release. The same case then got `"maybe"`.

**Test.** `TestAnUnansweredPartOfARestoreMayHaveTakenEffect`, with the mutant `admin_says_no_to_an_unanswered_restore`.

**Cost.** None.

**Attacked.** On a real cluster, a reviewing model half-closed requests to define a namespace, hold, release and vouch after 0 to 150 ms. Each succeeded or said `"maybe"`. Adding and removing a node, and a declaration of loss, were tried only where they must be refused; their code says `"maybe"` once a change may have left.
The error that `Restore` changes is made anew for each answer, so nothing shares it.
The code showed one more false "no", which was not shown on separate processes: a node repeats its question each second, and the home's disk may have filled since the first copy was written.
So `disk_full` says `"maybe"` too (`TestAPartOfARestoreWhoseRepeatMeetsAFullDiskMayHaveTakenEffect`), even when there was only one copy.

**Attacked.** A tester read the leader's other refusals (`refuseRestore`), and ran both mutants, which are caught. A bad request is refused alike in every copy, so its "no" is true. No disk was filled.
