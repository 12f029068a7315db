# A hold that had succeeded was undone by a release that had failed before it

**How it showed.** The table of [commands](../commands.md) cut a datacenter off just as it proposed `berth restore release`. `berth restore hold` then succeeded elsewhere, and after the heal nothing was held. The reverse happened too.

**Cause.** A majority said that the hold was so already, and the command decided nothing. The claim of the datacenter that was cut off was in no majority, and was decided at the heal.

**Fix.** Both commands always decide a new version. At their end they read every shard again, and fail with `conflict` if a rival has come later in any (`node/admin/backup.go: Hold`).

**Test.** `TestACommandThatSucceedsHasDoneWhatItSays`.

**Cost.** Up to three more round trips, and a field in each message.
