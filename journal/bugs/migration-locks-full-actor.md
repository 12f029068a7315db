# A deploy made every database of a full namespace unreadable

**How it showed.** Found by an outside test of quotas. A namespace was at `state_bytes`, and a deploy added an index. Every read and delete got `quota_exceeded`, even in an actor with two rows.

**Cause.** A migration runs before the next statement, among that handler's writes. The quota refused them all, each time.

**Fix.** What a migration adds to a database that exists is excused, [as a delete's growth is](quota-refuses-search-deletes.md). An insert in the same handler is still refused.
To run it for a read and save nothing would show values, such as random ones, that the next run does not make.

**Cost and tests.** As on that page.
