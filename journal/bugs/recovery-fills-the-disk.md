# A recovery wrote to a disk that was full

**How it showed.** By reading: a restore, an arrival and a copy each ask whether there is room, and a recovery did not. In a test it wrote its actor's state with none.

**Why it matters.** The standby of a lost datacenter adopts all of its actors unasked, and writes each state a second time. It frees the first only once its own standby has the actor, and that one is then being sent twice as much as before, so it may well refuse.
The recovery would have gone on through the reserve, to where the survivor's own actors can be neither written nor read. One lost datacenter would have taken a second with it.

**Fix.** A recovery that must write a copy waits while the disk refuses growth, before each batch of pages. Its callers get `disk_full`. One that keeps the state which is there goes on, so a home that is full after a rollback can still destroy actors to make room.

**Test.** `TestARecoveryDoesNotFillADiskThatIsFull` in `internal/shard`.
