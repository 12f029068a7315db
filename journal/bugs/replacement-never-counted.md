# Some nodes never counted a replacement datacenter's bytes

A tester found it while attacking [another fix](replacement-counts-lost-bytes.md).

**How it showed.** A shard with no keys changed its leader while a datacenter was lost. After that was replaced, two nodes reported none of its 2.4 MB, and 3.6 MB were accepted under a quota of 3. That broke S9.

**The cause.** A node left out all bytes of a datacenter that any one shard had last called lost. A shard with no keys sends no reports, so its former leader never heard otherwise.

**The fix.** That rule is deleted. A lost datacenter's counts are now dropped shard by shard (`tenant/quota/ledger.go: forget`), and a shard with no keys has no bytes to hide.

**Tests.** `TestAnEmptyShardDoesNotHideAReplacementsBytes` failed before. The tester's script, on separate processes, now has every node count the bytes.

**Attacked.** With that rule gone, a node heard of a loss in the shards that it does not lead only at the next round of reports. A restore straight after the declaration then gave a false `quota_exceeded` for about a second, in seven runs of eight.
A loss is now reported at once for namespaces near a quota, and the tester's five runs with that change had no refusal. `TestALossIsUrgentNearAQuota` failed before.

**Cost.** None is known.
