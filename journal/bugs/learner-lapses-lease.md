# A cut-off datacenter stopped after one reboot if another node was catching up

**How it showed.** One node had just returned and was a learner, and a voter rebooted. The shard waited for the heal, though the other voter ran throughout.

**Cause.** The learner's answers did not renew that voter's lease.

**Fix.** An answer from any node renews it, since a takeover needs all nodes but one.

**Tests.** `TestACutOffShardServesAfterOneRebootThoughANodeWasCatchingUp` and `TestRestartsInTurnNeedNoOtherDatacenter` in `internal/store`.

**Tests that were replaced.** The control of the first, in which the third node stays down, relied on refused connections. It now demands a wait, and then service with nothing lost: see [the firewall](rejecting-firewall.md). The replacement was checked independently.

**Cost.** None.
