# An answered call ran again after a loss of state

**How it showed.** Mixed seed 45035996274012166 of the simulator failed with "the count reached 9 with too few writes". Two writes were saved and answered at 8.88 s, just as all of their home's disks went back in time.
A gateway had not heard the answer and went on repeating each. At 15.4 s and 15.6 s the repeats reached the actor, which had been told of the loss, and wrote again.
A caller who had been told that a lock was busy could in the same way come to hold it.

**The cause.** Only a receipt or a fence stops another attempt at an answered call, and both are lost with the state. The guarantees allowed that, and so did the checker, if the caller had given up on an attempt.

**The fix.** An actor that is told of a loss cannot know which calls were answered. That is also the position of one whose last host [kept fences in memory](answered-call-writes-later.md), and it now does the same: it fences every call for 30 s of its age.
It saves a notice with the hook's writes, so that later generations do too. Only a caller that still waits learns the number and passes. The number differs after each loss. Both hosts do this, and both test kits pass the fence as a gateway does.

The checker's allowance is now only for a request that was sent again by hand, with no `Berth-Attempt`. That is a request of its own, and its gateway still waits for it.

**Tests.** `TestNoAttemptFromBeforeALossRuns` in `internal/sdkcore/host`, "no attempt from before a loss runs" in TypeScript, and the mutants `host_lets_old_attempts_run_after_a_loss` and `host_forgets_the_fence_after_a_loss`.
With the fix, the seed's two repeats are refused, and it passes.
Four tests of lost state in `internal/sdkcore/host/run_test.go` expected the waiting call to run at once. They now expect the notice and the refusal, and then that the call runs. The stand-ins for a gateway in the tests of `actor` and `internal/shard` now pass a fence.

**The cost.** For its first 30 s awake after a loss or a restore, each call to an actor is refused once and repeated. No format changes.

**Found in review.** The console had just begun to send `Berth-Attempt`, so that its gateway leaves fences to it, but it never named one. So every call from the console failed as `unavailable` until the actor had been awake for 30 s after a loss or a restore.
It now passes the fence (`console/web/api.js`). `console-page.test.ts` failed before.

The change to the checker of P6 was checked independently. It only narrows an allowance, and its test has one more story that must fail. The four changed tests of lost state still require all that they did.

The four tests of lost state in `run_test.go` and the helper `refusal` were checked independently: each is as strict as before, and `refusal` now also requires the reply to be to that attempt.
That check found that the stand-in gateways of `actor/node_test.go` and `internal/shard/home_stage_test.go` passed any fence, which would hide a wrong one. They now pass one only after a loss.

That change was checked independently in turn, with a host that fences every call though nothing was lost. Tests that use either stand-in pass with the old conditions, and fail with the new.

**What that left.** An actor that had not been told could not do this: the loss had no witness, or its witness was still away.

**The second fix.** A shard cannot tell such a loss from a power cut, so it fences every call for 23 s after each rejoin, as it already did creates. The number comes with the hosts' leases (`Lease.rejoin_fence`), and both hosts add it to the actor's own. Nothing is saved for it.

**Its cost.** For 23 s after a power cut, each call is refused once and repeated, and a read that is repeated saves a fence. Hosts of earlier releases ignore the number. An actor that moves away within those 23 s does not take the fence along. A shard that serves on an operator's word that nothing is lost sets none.

**Its tests.** `TestAnAnsweredCallDoesNotRunAgainAfterALossThatNobodySaw`, whose story now has the lease that follows a rejoin, `TestNoAttemptFromBeforeARejoinRuns`, and "no attempt from before a rejoin runs" in TypeScript.
The stand-in gateway of `internal/shard` now passes a fence after a rejoin too.

**Still open.** `TestTheFenceAfterARejoinFollowsAMove` shows the gap after a move, and is expected to fail. The next home could fence its whole shard for the time that is left, but one restart would then cost every datacenter that an actor moves to.
