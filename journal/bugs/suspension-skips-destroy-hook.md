# A destroy in a suspended namespace skipped its hook

**How it showed.** A tester of the operator's tools suspended a namespace, and destroyed one of its actors as the admin. That succeeded, and the hook never ran, though every host was alive.

**The cause.** A suspension disconnects the hosts, and the home took a kind with no session for one with no live host.

**The fix.** The leader asks its node whether the namespace is suspended. If so, and the kind has had the hook, the destroy is refused with `namespace_suspended` (`shard/home/change.go: hookAwaitsResume`). One that had already begun is rolled back.
For 3 s after the namespace resumes, a destroy waits for the hosts to reconnect. Otherwise one that was repeated at once would still skip the hook.

**Tests.** `TestADestroyInASuspendedNamespaceSkipsNoHook`, with two mutants, and `TestASetRemembersWhenANamespaceResumed`.

**Cost.** A suspension alone no longer lets an operator destroy such actors. [The page on limits](../../docs/operations/limits.md#finding-and-stopping-a-caller) says how to do that without running the tenant's code. No format changes.

**Attacked.** Another tester destroyed 300 actors on separate processes, with both SDKs, and no hook was skipped. At `7af3364f`, 30 of 30 were in a suspended namespace.
Some destroys began just before the suspension, and the others were repeated until it had ended: with no fault, with the leader killed at that moment, or after all of the home's nodes had restarted during it.
One that was under way at the suspension may fail as `namespace_suspended` with `"maybe"`. No actor was gone whose destroy had been answered `"no"`.
