# A salvage that lacked part of its log passed for whole

**How it showed.** An outside test of the operator's tools removed one file of a stopped node's log. Without the last, the salvage succeeded with 85 of 95 actors. Without an earlier one it failed, but `berth backup verify` called its file whole.

**Cause.** Nothing said [where the log ended](damaged-log-end-loses-writes.md). And a log that could not be read was only the command's error, of which the file kept no trace.

**Fix.** The file then has an omission for "any actor" of its shard (`ops/cli/salvage.go: salvageShard`). Omitting every actor lost, since their older state is what a salvage is for.

**Tests.** `TestWhatIsSalvagedWithoutAllOfItsLogIsNotWhole`, `TestDamageToTheEndOfTheLogIsCorruption`.

**Cost.** A restore from such a file restores what it has, and then fails for that omission.
