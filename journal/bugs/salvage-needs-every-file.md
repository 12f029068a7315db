# Salvage read nothing from a store that lacked a file

It is what [only-copy-erased](only-copy-erased.md) left.

**How it showed.** One blob file was missing from the only copy of a shard. `berth backup salvage` reported that, and got no actor, not even those whose state was in files that were whole.

**The cause.** Salvage opens the store with Pebble, which refuses if it cannot open every table and blob file that its manifest names.

**The fix.** Pebble is shown an empty file, in memory, in place of each that is missing or of the wrong size (`store/state/missing.go`). If the shard's log still starts at its first entry, the shard is rebuilt from that alone, and lacks nothing.
Otherwise some keys are doubtful: all within the bounds of a missing table, and each whose value was in a missing blob file and is not in the log.
An actor with a doubtful key is left out and named, since the rest could be a state that no handler made (`shard/home/salvage.go`). If bindings are doubtful, the file says that actors may be missing unnamed.
Either way it is not whole, and the command names the missing files and fails.

**Tests.** `TestSalvageReadsWhatIsLeftOfAStoreThatLacksAFile` in `internal/store` now takes away each file in turn, with and without the log, and checks every key.
`TestSalvageLeavesOutAndNamesAnActorThatAMissingFileMayHaveWrittenTo` in `internal/shard`.

**Cost.** With a blob file missing, salvage reads every value twice.

**Limits.** A table that was flushed lately may span a whole shard, and then costs all of its actors: nothing that is left says which of them it wrote to.
If a missing table may have had the shard's place in its log, the log is left out, and the command says so.

The changed test was checked independently. It demands every key without any one file, and not only the small one.
