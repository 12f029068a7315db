# An actor with millions of receipts never woke

**How it showed.** A stress test gave one actor 3 million writes, each under its own idempotency key, and killed its host. That is 5,000 writes a second for ten minutes.
The actor did not answer again. Each host that tried to wake it lost its leases in every shard, about every 4 s, so the other actors there had a p99 of 3 to 9 s. `berth status` said that all was well.

**Cause.** A host kept a load's receipts aside, and indexed them all on the last page, under its shard's lock. That outlasted the lease, so the actor was given out again, and the load started over.

**The same fault, elsewhere.** These steps also grew with the number of receipts.

| Step | Now |
|---|---|
| Indexing and sorting them on the last page | Each page is indexed as it comes, and sorted by itself. |
| Taking each out of the index when the actor left its host | The count is subtracted, and the rest is left to the garbage collector. |
| Freeing all that had expired, as after a pause, or in a TypeScript host's sweep every 30 s | A step frees about 4,000. A lookup checks the time itself, so the rest may wait. |
| Growing the one slice of them, in Go | They are kept in runs of about 4,000, each in the order of expiry, in a heap. |
| Growing the one `Map` of them, in TypeScript | A large one is split into 1,024. |

An expiry is now kept as an age, since the actor's present age is known only after the last page. Nothing that is stored has changed.

**Pages.** A host's other calls wait behind the four pages that a home keeps in flight. So a home now sends receipts in smaller pages. These are with 3 million receipts and a Go host, with five nodes and four hosts on four cores of a busy machine.
The neighbours are 50 writes a second to other actors of the two hosts, whose usual p50 and p99 are 2 and 12 ms.

| Page | The actor answers after | Neighbours' p50 and p99 meanwhile |
|---|---|---|
| 256 KiB, as for state | 3.5 s | p50 28 ms, in a run with 8.3 million |
| **64 KiB** | 4.6 to 5.3 s | 8 and 26 to 29 ms |
| 16 KiB | 11.6 to 13.1 s | 6 and 21 ms |

We had guessed that small pages would cost nothing. But a leader sends about one page a turn, so the wake took almost three times as long.

**At the limit.** One actor may have 8,388,608 receipts in a Go host. With 8.3 million and pages of 256 KiB it answered after 11 to 14 s, with the right count, and no neighbour's call failed. Its first call timed out, and the load went on regardless.
Go spends about 1.2 µs on a receipt, over half of it in misses of the processor's cache in the index. TypeScript woke 3 million in 10 to 11 s, and its neighbours had a p99 of 90 to 340 ms. It then made five objects for each receipt. Making one took 30 to 50% less processor time in a benchmark of the load alone.

**What is left.** A wake still takes time in proportion to the receipts. To end that, the home would have to index them, and every keyed call would ask it.
The list of expired slots is one slice, of 16 bytes for each Save in the last ten minutes, and an actor's connections are still entered on the last page.

**Tests.** `many_receipts_test.go` in `internal/sdkcore/host`, `many-receipts.test.ts`, and `TestReceiptsAreLoadedInSmallPages` in `internal/shard`.

**Attacked.** In vain, by reading only, with one key in slots of different pages, a slot that is freed over two steps, and reused slots that come in no order. The TypeScript host visits every run at each expiry, and a wake can leave one run for each page, so that step still grows slowly with the receipts.

**No index at all** would spare the wake that work, so we timed a bare search of 3,000 slots of 60 KB, which is about 3 million receipts. It took 147 to 192 ms, on a busy machine.
Each call with a new key would stop its host for that long, and the slots would still have to be loaded. It was not built into the host.

**Expected to fail,** for what is left: "a wake does not grow with the receipts", which counts them in place of the time.
