# A disk from before a start on empty disks overwrote two current ones

**How it showed.** A datacenter lost its disks, and was restored on empty ones. After a later power cut one machine came up on its disk of before. That disk won the takeover, and the two with every write erased themselves.

**Cause.** An epoch counts the takeovers that its disks remember. Empty disks begin that count again, so the old disk's terms were higher.

**Fix.** A replica keeps the last life that it has logged beside its term, and a takeover passes over a log whose epoch is higher but whose life is earlier (`store/lives.go`). Lives come from the other datacenters, and never go back.
Logs of one epoch, and an epoch that began from another's log, are still compared by their positions, since a life may have been only proposed.

**Tests.** `TestHigherEpochOfAnEarlierLifeLosesATakeover` and `TestLifeThatWasOnlyProposedDoesNotOutweighALaterEpoch` in `internal/store`; `TestOneOldDiskDoesNotEraseTwoCurrentOnes` and, in the soak, `TestAMachineThatWasOffDoesNotEraseTwoCurrentDisks` in `e2e`.

**Cost.** Three more numbers in the log's hard state and in each answer. Each replica looks through the keys of each batch as it logs it, and decodes the shard's progress if that is among them. That has not been measured.
