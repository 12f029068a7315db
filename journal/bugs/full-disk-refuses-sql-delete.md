# A full disk refused every SQL delete

**How it showed.** Found by an outside test of state. With disks that take only deletes, a key of 1 MiB was deleted, but `DELETE` and `DROP TABLE` got `disk_full`.

**Cause.** A delete may write 4 KiB, and the least that SQL writes is a page of 4 KiB and a header.

**Fix.** A handler [whose SQL only deletes or migrates](quota-refuses-search-deletes.md) draws on the tolerance for hooks. If the home says that this is used up, it goes on only if what it frees pays for what it writes.
To ask only that it free more than it writes would refuse the delete of a small row, which frees no page. The home did not change.

**Cost and tests.** As on that page. A statement that changes over 2 MiB of pages needs a journal, which a short disk refuses, so delete in smaller steps there.

`TestAFullDiskTakesASQLDeleteThatChangesManyPages` shows that, and is expected to fail. A journal writes each page twice, so the hooks' tolerance of 4 MiB would take no larger delete.
