# A destroy timed out if an imported alarm kept its actor from every host

Found by an outside test of hosts of two releases.

**How it showed.** An actor with an alarm was imported, and then only hosts of 0.2.0 ran. Its calls failed as `no_host`, but its destroy timed out, and did not say why.

**The cause.** The destroy needed its hook, and [such an actor goes to no such host](import-charges-again-on-old-hosts.md). The home refused a destroy beforehand only for the hosts' version. Otherwise it tried to wake the actor until it gave up, and dropped each error.

**The fix.** `needHostForHook` also refuses if the actor is asleep, and its imported alarms keep it from every host of its version. The error is the one that calls get. No hook is skipped, and nothing else changes.

**The test.** `TestADestroyThatAnImportedAlarmKeepsFromEveryHostFailsAsNoHost` failed before. The case that showed it passes on real processes.

**Not tried.** By a reading of the code, the same wait follows the other rules that keep an actor from a host: tasks beside hosts of 0.1.0, and a large actor whose kind is no longer lazy.
