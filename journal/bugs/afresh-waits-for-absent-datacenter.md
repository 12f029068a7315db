# Orphans were never woken if the datacenter that was to take them had gone

**How it showed.** A tester of the operator's tools suspected it, and a test of the shard confirmed it. `berth restore release --afresh` has the node's datacenter take the orphans, and wake each so that it can set its lost alarms again.
If that datacenter failed first, the same command in another succeeded and changed nothing. The orphans that were left were told only when someone called them.

**Cause.** The decision already started those losses afresh, so it counted as what was asked for, whichever datacenter it named.

**Fix.** A leader says when the decision names another datacenter, and proposes one that names its own (`shard/directory/hold.go: Hold`). The operator must still repeat the command, as the runbook now says.

**Test.** `TestARepeatOfAReleaseElsewhereWakesTheOrphansThatAreLeft` in `internal/shard`. The mutant is `directory_leaves_orphans_to_an_absent_datacenter`.

**Cost.** An optional field in `Held`, and so no new version. A repeat in another datacenter takes one more decision and one more pass over the bindings for each shard.

**Attacked.** A tester showed it on real processes, in five datacenters. One was declared lost with 3,000 actors, and the one that took them was killed after it had told 256. A repeat in a third told no more in 24 s before the fix, and all the rest in 8 s with it.
The command was also given in two datacenters at once, five times over. Each ended within about a second, and each of the 3,000 actors was told once. Nothing was found.
