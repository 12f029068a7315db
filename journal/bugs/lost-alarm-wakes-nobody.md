# An actor whose alarm was lost was not woken

**How it showed.** An alarm is lost with its actor's state. The hook for lost state could set it again, but ran only when somebody called the actor.

**The cause.** After a loss nobody knows which actors had alarms, and nothing woke them all.

**The fix.** `berth restore release --afresh`, which is now the runbook's last step, wakes every actor of the released losses once: with no state, with older state, or restored (`shard/home/afresh.go`).
The datacenter in which it was asked adopts the orphans that are left. Each home goes through its bindings at a pace, and sends each such actor a `Ring` that runs only that hook, until a Save shows that it has run.
An actor with no host, or whose hook fails, is tried again in a later pass. A new leader starts again, until a pass has left nobody out.

Waking on every release was the other option. A hook that writes shuts its actor's backup out, so a release that came too early would then cost every actor its backup, and not only those that are called.
So after a plain release a lost alarm still wakes nobody, and the command says so, and what to run.

**Tests.** `TestAnActorWhoseAlarmWasLostIsWokenToBeTold` in `internal/shard`, which now releases with that flag, and also covers orphans, older state and a change of leader.
`TestARingThatTellsOfALossRunsOnlyThatHook` in `internal/sdkcore/host`. The story of a loss in `TestConformance` runs both SDKs on a cluster. `TestStartingAfresh` and `TestMixedFeatures` give the flag in the simulator.

**Cost.** Each shard reads all its bindings at least once, and wakes at most 128 actors at a time. Each orphan costs a create. `Ring`, `Hold`, `Losses` and the decision on holds have new fields.

**Found in review.** The flag had to have been given for every loss that an actor ever had. So after one plain release in a, a later `release b --afresh` woke no actor that had come from a, and said that it would.
It is now needed for the latest loss, and earlier ones need only be released (`TestAReleaseStartsAfreshAnActorThatHadAnEarlierLossElsewhere`, and the same for an orphan).
A hold that was set afterwards did not stop the waking of restored actors, whose hooks could then shut out a newer file (`TestAHoldStopsTheWakingOfActors`).
Several messages advised the flag with no datacenter, which would also have run the hooks of another's actors, and shut their backups out. They now ask for the name.

The changed test was checked independently. It gives the flag, and is otherwise stricter: one second where it allowed two minutes.
