# A restore put actors in another datacenter than the one that was named

**How it showed.** A tester who had to keep data in Europe lost eu-west, and ran `berth restore --dc eu-central`. eu-central had no host of one kind. Those actors went to us-east, with their state. The command printed "3 restored", and exited with 0.

**Cause.** A restore finds an actor as a call does, and a call gives an orphan to any datacenter that runs its kind. That is right for a call, which names no place. The command never learned where an actor had gone.

**Fix.** A restore adopts an orphan only into the datacenter that it was sent to (`directory.Query.AdoptHere`). If that has never run the kind, the actor stays an orphan, and fails with a message that says so. The others are restored, and the command exits with 1.
An actor that already has a home elsewhere is still restored there. The command now counts those by datacenter, in its text and as `restored_elsewhere`. That count also shows what a leader of the last release does during an upgrade.

| Option | Why not |
|---|---|
| Adopt it here though no host runs it | The actor would be homed where nothing can wake it, and the operator may only have named the wrong datacenter. |
| Refuse the whole restore | The other kinds would stay down for no reason, and a restore is safe to repeat. |
| Refuse an actor that has a home elsewhere | Its callers wait there for that state, and a round of backups is meant to reach actors that have moved. Keeping a namespace out of some datacenters needs a rule that calls obey too. |

**Found with it.** A refused `--overwrite` still spoke of a limit of 1,000 actors for each shard, which had been removed. That sentence is gone.

**Tests.** `TestARestoreGivesAnOrphanToNoOtherDatacenter` in `internal/shard`, and `TestARestoreSaysWhereActorsWent` in `e2e`.
