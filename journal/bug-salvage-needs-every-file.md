# Salvage reads nothing from a store that lacks a file

**Open.** It is what [only-copy-erased](bug-only-copy-erased.md) left.

**How it shows.** One blob file is missing from the only copy of a shard. `berth backup salvage` reports that, and gets no actor, not even those whose state is in files that are whole. The folder is left as it was.

**The cause.** Salvage opens the store with Pebble, which refuses if it cannot open every table and blob file that its manifest names.

**What a fix needs.** Salvage would have to read the remaining files by itself, and leave out each actor that a missing file may have written to. Otherwise it would give back older state as the latest. That has not been tried.

**Until then,** copy such a folder whole, and take backups.

**Test.** `TestSalvageReadsWhatIsLeftOfAStoreThatLacksAFile` in `internal/store` is expected to fail.
