# A node that sent a large refill passed its memory budget

**How it showed.** In `TestAHugeDatabaseOutlastsARefill` at 10 GiB, the sending node reached 1,026 MiB, with a budget of 1,024. At 4 GiB it reached 899. No data was lost.

**Cause.** We first suspected the snapshot's chunks, but Go's heap had under 150 MiB. The process's map showed about 650 MiB in dozens of glibc's arenas, for a block cache of 160.
With cgo, Pebble takes each block from `malloc`. A goroutine that reads for a long time runs on one thread after another, and what it frees in one thread's arena is of no use to the next.
The monitor takes such waste from the heap's limit, but it cannot take more than the heap has. A build without cgo, as `make release` makes, keeps the cache on the heap.

**Fix.** A program that has the store uses one arena (`store/state/malloc_linux.go`), unless `MALLOC_ARENA_MAX` is set. The same test then peaked at 515 MiB. The SDKs do not import the store.

| Other options, not built | Why not |
|---|---|
| Call `malloc_trim` from the monitor | It acts after the memory has been taken, and frees only whole pages. |
| Read snapshots past the cache | Backups, moves, copies and lazy actors' reads turn the cache over too. |
| Two arenas | The waste could again be as large as the cache. |

**Cost.** Threads now share one lock in `malloc`. [Wakes of a huge actor](../ten-gibibytes.md) showed no difference in three alternated runs.
`BenchmarkMissesOnAllCores` took 15 µs a miss with one arena, and 13 to 18 with 64. That machine was too busy to show contention, so it proves little.

**Test.** `TestReadsOnManyThreadsShareTheCachesMemory` grows by 4 MiB, and without the fix by 42 to 48. It is left out under the race detector.
