# A lost datacenter's bytes were counted again when its replacement started

A tester of the operator's tools found it, by following the guide for a lost datacenter.

**How it showed.** A namespace used 2.4 MB of a quota of 3. Its home was declared lost, and its actors were restored elsewhere. When the replacement's nodes started, 43 to 61 writes failed with `quota_exceeded`, which is final.

**The cause.** A node left a lost datacenter's bytes out of its sum, but kept them. They counted again once the replacement was met, and its empty shards had no count with which to correct them.

**The fix.** A node drops those counts when it hears of the loss, and takes none for that shard until the replacement is met (`tenant/quota/ledger.go: forget`).

**Tests.** `TestAReplacementDoesNotInheritTheBytesOfALostDatacenter` failed before, and has a mutant. The tester's script had no refusal in three runs, and 52 with the earlier build.

**Attacked.** A tester had no false refusal in 6,716 writes, but found [an older bug](replacement-never-counted.md) in the same code.

**Cost.** None is known. A node that runs throughout, and yet hears nothing between the declaration and the replacement, still counts the old bytes until the replacement reports its own.
