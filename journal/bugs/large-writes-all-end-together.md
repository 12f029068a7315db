# A crowd of large writes all end together

**How it showed.** Of 48 calls at once that each wrote 16 MiB, a Go host served all and a TypeScript host none.

**Cause.** A shard's bulky Saves take turns, and each of a journal's went to the back of the line. So 48 journals advanced in step, and all ended at about the same time.
In Go that was after 6 to 7.4 s. In TypeScript it was just past the 9.5 s at which the calls timed out.
We had suspected TypeScript's cost for each byte, repeated Saves, or a lost lease. The times of the answers showed otherwise: TypeScript takes only about a quarter longer, and Go too served none of 96.

**Fix,** in both SDKs. A journal whose turn has come changes places with the one that has been staging, or applying, for longest. Other bulky questions keep their places.
Applying counts from its own start, so it delays no call that was already waiting, and later calls cannot starve it.
In TypeScript a turn passes on before the actor that had it asks again, so the two oldest alternate.

These are the calls served, over HTTP, by one host and one shard of three nodes. All shared five cores of a busy machine. Each figure is one run, and the builds alternated.

| Calls of 16 MiB | Go, before | Go, after | TypeScript, before | TypeScript, after |
|---|---|---|---|---|
| 48 at once | 21, 48, 48 | 48, 48, 48 | 0, 9, 4 | 46, 46, 48 |
| 96 at once | 0 | 37 | 0 | 34 |
| 160, at 8 a second | 37 | 90 | 18 | 42 |

**Its cost.** A journal of 3 MiB now waits for all the larger ones ahead of it, where it used to end before them. The last of Go's 48 ended after 7.6 to 7.8 s, against 6.7 to over 9.5.
Under lasting overload the line still grows until every call is late: that is [still open](large-writes-outlast-a-surge.md).

**Other options.** Refusing at the host was built, and lost: see that page. Two more were only reasoned about.
If a journal kept its place at the head of the line, a plain Save of 40 KB would wait for the whole crowd. If only one journal ran at a time, one that waited for a disk or a copy would hold up the rest.

**Tests.** `TestJournalsGiveTheirTurnsToTheOldest`, `bulk.test.ts` and, in a soak, `TestACrowdOfLargeWritesEndsOneAfterAnother`.
