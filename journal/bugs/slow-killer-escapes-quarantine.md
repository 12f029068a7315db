# Work that killed its host slowly was never quarantined

**How it showed.** Found by an outside test that recorded requests under faults. An alarm ended its process after 1.5 s, on hosts that also served calls of 200 ms. It killed up to 18 hosts in 80 s, with no back-off.

**Cause.** While other suspects wait, a trial is cut short after a time that doubled with each crash, but only up to 800 ms. Slower work killed after its trial had ended, so nobody was blamed.

**Fix.** That time is now 50 ms, 100 ms, 400 ms, 1.6 s, 6.4 s and then 10 s, which covers any handler. The suspect with most crashes also goes first, in Go within its shard.
To go on doubling would have cost such an alarm seven hosts before its first quarantine.

That still let slow work kill up to seven hosts before its first quarantine, where quick work kills two. From the fourth crash in a row, other suspects may wait for seconds, and their calls may time out.

**Tried and undone.** Commit e43d2bde blamed a death outside any trial on the work that had lost most hosts. With it, `TestPoison` saw a harmless slow neighbour quarantined beside the culprit. The likely cause is that each shard judges alone, and does not see a trial in another.

**The second fix** leaves the judging to the host, which alone sees all of its shards (`sdkcore/host/untried.go`, `core/untried.ts`). It counts the work that runs outside a trial, and puts that back on trial which has lost more hosts than any other.
The home still blames only the one trial of a host, so a death never has two culprits. Harmless work finishes, which clears its count, so the culprit is usually alone on its second host, and ahead on its third.
This replaces the rule that kept all trials short for 10 s after a suspect had been let go. Such a suspect's later repeats now wait for the trial that is under way to be cut short.

**Its cost.** That wait, which is about a tick. A host that is killed from outside finds a trial under way more often.

**Tests.** `TestASuspectOfManyCrashesGoesFirstAndIsNotCutShort`, `TestSlowWorkGoesBackOnTrialOnceTheWorkBesideItHasFinished` and the three after it, and `slow-killer.test.ts`.

**Still open.** While equally slow work runs beside it, nobody is blamed before the fourth host. `TestEquallySlowWorkIsBlamedAtItsSecondHost` is expected to fail.
Take three suspects whose handlers need 6 s, and whose calls have 10 s. On one host all three must be running at some instant, or a harmless call fails. If the host dies then, every frame is the same whichever of them killed it.
Only giving each suspect a host of its own would tell, and there may be thousands.
