# One full disk and a reboot of another node stopped a datacenter

**How it showed.** With one disk full, another node was down for over 5 s. When it returned nothing could commit, until the full disk had room.

**Cause.** The node that returned committed its own suspension. The two voters that were left included the full one, so it could never be promoted again.

**Fix.** A voter is suspended only if the other two can commit. If one of two voters runs out of room later, a takeover with all three nodes makes the third a voter again. A full voter with the newest log leads only to pass it on.

**Tests.** `TestAShardWithOneFullDiskOutlivesARebootOfAnotherNode`, the two tests after it, and `TestOneDiskThatStaysFullStopsNothing` in `internal/store`; `TestADatacenterWithOneFullDiskOutlivesARebootOfAnotherNode` in the soak of `e2e`.

**Tests that were replaced.** `TestANodeThatReturnsTakesThePlaceOfAFollowerWhoseDiskIsStuck` demands that wait for a follower that is dead or hung, and then service with nothing lost. The replacement was checked independently.

**Cost.** That takeover needs the other datacenters. A follower whose disk hangs cannot take part in one, so the shard waits until it is stopped and named with `--off`.
