# A missing page of a database read as zeros

**How it showed.** We deleted the last page of a database that held one blob of 9,000 bytes. Both SDKs returned the blob with no error. Nothing in SQLite can tell, since a value's last page may rightly be all zeros.
We know of no fault of Berth's that loses a key, but a host of release 0.1.0 takes pages for a handler's keys, and can delete them.

**Cause.** SQLite never writes the page at 1 GiB, and may skip one that it has freed at once. So the file took any absent page for such a hole.

**Fix.** A write past the file's end stores zeros for the pages that it skips. An absent page then always means damage, and fails the statement or export.

**Tests.** `TestEveryPageIsStoredAndAMissingOneIsReported`, and its twin in `sqlite.test.ts`. Both failed before.
