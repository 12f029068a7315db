# A cut-off datacenter confirmed voters that were being replaced

**How it showed.** An outside test of growth named the old voters, to call a change off, at a datacenter that had never heard of the change. The command succeeded, and the change ended after the heal.

**Cause.** The local record had those voters, and no other datacenter was known to be behind it.

**Fix.** A shard answers once a majority has confirmed its record. It counts as done only when every datacenter that is not lost says that it has that record, and no claim on the next (`node/admin/voters.go: unconfirmed`). See [the rule](../commands.md).

**Test.** `TestACommandThatSucceedsHasDoneWhatItSays`.

**Cost.** Naming the present voters waits for every datacenter, as any other set does.
