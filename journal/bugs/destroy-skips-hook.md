# Destroys skipped their hook

**How it showed.** A destroy succeeded, and its hook had not run, in three cases.

1. Just after a rejoin, although the host had never stopped: 46 of 48 on a cluster.
2. On a full disk or past a quota, for an actor that had no state and whose hook for waking writes.
3. Under a long quarantine for some other method.

**The causes.** A rejoin ends every session, and `owesHook` took "no session" for "no host". A host refused the hook for waking, and a destroy skips its hook if that fails.
And the home skipped the hook rather than wait for the quarantine.

**The fix.**

1. For 5 s after a rejoin, and for a session's length after an election, a destroy of a kind that has no session waits if the catalog lists the hook. The catalog is on the disks, so a second election forgets nothing.
2. Neither host refuses a hook that runs for a destroy. If there is no room even for hooks, their writes stay in memory: see [the dropped Save](dropped-save-hangs.md).
3. A destroy wakes a quarantined actor for its hook, which runs in a trial. Calls and alarms wait for the destroy meanwhile. The hook is skipped only if it was itself on trial when the host died.

**Tests.** `TestADestroyJustAfterARejoinRunsItsHook` and `TestADestroyRunsItsHookUnderAQuarantineForAnotherMethod` in `internal/shard`, `TestADestroyRunsItsHookWhileTheDisksAreFull` in `internal/sdkcore/host`, and `full-disk.test.ts`.
The soak of `e2e` has `TestDestroysAfterAPowerCutRunTheirHooks` and `TestADestroyRunsItsHookAfterTheNodesRestart`. The mutants are `home_takes_no_session_for_no_host` and `home_quarantines_the_hook_of_a_destroy`.

**The cost.** A destroy of a kind whose hosts really are all gone waits up to 5 s after a rejoin, and 3 s after an election. Destroying an actor whose hook for waking is poison kills one more host.

A second reader found that this fix changed no existing test but to remove its mark.
