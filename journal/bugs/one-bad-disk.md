# One bad disk and one absent node lost acknowledged writes

**How it showed.** One node missed some writes. One of the two that had them came back on an old or empty disk, while the other was away for a few seconds. Every counter went back, and nobody was told.

**Cause.** A takeover needed all nodes but one, so it could leave out the only voter that still had a commit.

**Fix.** A takeover needs every voter, unless an operator names the missing one with `berth dc vouch --off`. [The rule](../missing-voters.md).

**Tests.** `TestOneLostDiskAndASlowBootLoseNothing`, `TestATakeoverWaitsWhenItKnowsThatItLacksCommits` and the families in `olddisk_test.go`, in `internal/store`; `TestAnOldDiskCannotOutvoteTheTruth` and, in the soak, `TestOneOldDiskAndOneAbsentNodeLoseNoWrite` in `e2e`.
The store's simulator no longer hides the other datacenters while a node is away, and four families end with a fault left in place. The cluster's simulator no longer excuses a loss with one damaged disk.

**Tests that were replaced.** These demanded service without a voter. Each now demands a refusal until the vouch, and then service with nothing lost: `TestPowerCutAfterWhichOneMachineStaysOff`, `TestNodeReturnsJustAsAnotherDies`, `TestVoterWhoseDiskHangsIsLeftOut`,
`TestAPowerCutAfterWhichOneMachineIsMissing`, `TestANodeReturnsJustAsAnotherGoes`, and `TestAnOldDiskCannotOutvoteTheTruth`. Tests that only begin with such a takeover now vouch first, and so do three drills of `TestRealStore`, which leave the refusal to the tests above.
The store's ledger now lets a thawed leader of an ended epoch be elected, where several disks are bad, and fails if it commits anything. These replacements were checked independently.

**Cost.** [Several new waits](../missing-voters.md#the-waits-that-it-adds). The store's packets and the request for a vouch have changed.

`TestTheCommandLine`, in `e2e`, restarted a second node at about the time that the dead first one was suspended, and demanded service either way. It now waits for the suspension first. `TestAPowerCutAfterWhichOneMachineIsMissing` has the wait for a voter.
