# A host's next Save landed on state that lacked its last

**How it showed.** Two disks went back by under a second, and the shard went on without noticing. A host that had never stopped sent its next Save, which holds only the changed keys.
The actor then had a count that included a write, and a list that lacked it: a state that no handler made. Nobody was told.
Separately, three disks could go back past a write whose host ran throughout, and the loss went unreported.

**The cause.** No disk had the number of an actor's last Save, so a new leader took any. And `Saved`, which makes a host a witness, waited up to 200 ms to share a packet, while the caller's reply left at once.

**The fix.** The home writes the generation and number of each Save in that Save's batch (`internal/shard/home/sequence.go`). It gives the host a sealed name for it in `Saved`, and for the last of a loaded state in `State`.
Both hosts give that name back in their next `Save`, `Load` or `Stopped`, so the chain also runs from one generation to the next, and a host that only goes to sleep is a witness too.

- A Save that does not follow the last is not written, and its generation is ended.
- A name that the disks lack, or one for a generation that they lack, is a loss. The shard stops, rejoins, and tells its actors.
- The seal covers the actor and its generation, and counts only in the present range of generations. So a tenant's host can neither make a name up, nor use an old one to report a loss again.
- A host does not join pages that have different names.
- `Saved` leaves at once, and before the riders. Patient Saves and `Nudge` are gone.

That left one window. If the `Saved` was lost and the reply was not, the host was no witness. [It has since been closed](unwitnessed-rollback.md), and riders are gone.

**Tests.** `TestASaveIsNeverWrittenOnTopOfOlderState`, `TestASaveThatDoesNotFollowEndsOnlyItsGeneration` and `TestALeaderTellsOnlyTheHostOfACommitAndAtOnce` in `internal/shard`; `TestARunningHostWitnessesEveryWriteThatWasAnswered` in `test/sim`;
`sequence_test.go` in `internal/sdkcore/host`, and `sequence.test.ts`; `TestStateIsNeverASpliceOfTwoHistories` in the soak of `e2e`. `TestConformance` fails for a host that names no Save, or the wrong one.

`TestASaveIsPatientOnlyWhileNothingButItsRiderWaits` and `TestABriskActorsSaveOrARepeatIsNotPatient` demanded the delay, and are replaced by the third of those.
The scripted hosts of `internal/shard` and `test/hostile` numbered their Saves across generations, which the protocol never allowed, and now begin each at 1.

**The cost.** Each Save writes one more record of about 40 bytes, and takes one more hash. A wake reads that record, and so does a generation's first Save in a term. A write that was patient takes one more packet.
A host keeps 24 bytes and a slice for each awake actor. The host protocol has a new field in five messages and no `Nudge`, and the store has a new table.

The replaced tests were checked independently, and are as strict. `TestAnOldNameOfASaveReportsNoLoss` then tried old names after an election, a power cut, a reported loss, a restore, a move and a vouch, and none was believed.
