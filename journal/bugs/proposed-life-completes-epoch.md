# A life that was never committed let a vouch serve disks that lacked commits

**How it showed.** By reading, and then in the store's simulator. A shard went on from two empty disks, so its epoch was marked as incomplete. Its leader logged the batch that ends the rejoin, and was cut off from its neighbours before that committed.
The epoch then passed for complete whenever that node led again, and so did the next epoch after a power cut. In a cut, a true `berth dc vouch` could have served bindings that the lost batch had ended.

**Cause.** A replica notes a life when it logs it, and kept the note when Raft overwrote the entry. A takeover also took any node's note for that of the log from which it began.

**Fix.** A leader goes by its data, since it has applied its whole log. A takeover goes by the newest log alone, and a log that loses entries forgets in which epoch its last life began (`store/lives.go`).

**Test.** `TestLifeThatWasNeverCommittedCompletesNoEpoch` in `internal/store`.

**Cost.** One read when a log is overwritten. If the power fails just after that, a vouch may be refused that would have been safe.
