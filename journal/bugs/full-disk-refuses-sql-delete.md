# A full disk refused every SQL delete

**How it showed.** Found by an outside test of state. With disks that take only deletes, a key of 1 MiB was deleted, but `DELETE` and `DROP TABLE` got `disk_full`.

**Cause.** A delete may write 4 KiB, and the least that SQL writes is a page of 4 KiB and a header.

**Fix.** A handler [whose SQL only deletes or migrates](quota-refuses-search-deletes.md) draws on the tolerance for hooks. If the home says that this is used up, it goes on only if what it frees pays for what it writes.
To ask only that it free more than it writes would refuse the delete of a small row, which frees no page. The home did not change.

**Cost and tests.** As on that page.

**Deletes that need a journal.** A statement that changes over 2 MiB of pages needs one, and a short disk refused them all. Both hosts now take it if its parts fit the hooks' room, and its namespace is not ahead of its rate (`toleratesJournal`).
Only staging is charged for, so that doubles the limit on a small store, and a larger reserve raises it further. Such a journal waits out no pause and is applied at once. Others wait for the actor's next write, and this one would have freed nothing until then.

The first version let four actors stage 3 MiB each at once. The home ended all four generations, and 3 MiB of parts were left behind. A host now takes the parts from the hooks' room as it admits them.
Actors on different hosts can still race so. Their calls are repeated, and their next Save deletes the parts.

`TestAFullDiskTakesASQLDeleteThatChangesManyPages`, `TestAFullDiskAppliesASQLDeleteThatNeedsAJournal`, `TestAFullDiskServesActorsWhoseLargeSQLDeletesRace` and `sqlite-limits.test.ts` show this.

**What is left.** An atomic change needs room for its new pages beside the old, and a full disk has only the tolerance. `TestAFullDiskTakesASQLDeleteOfAnySize` is expected to fail.
