# A store that fell behind was kept there by its log's buffer

**How it showed.** At full size, nearly all refusals after a declared loss came from one node. Its commits took 0.5 to 0.7 s for 3 to 9 s, with no slow sync and with a fifth of its cores idle. That went on while it refused nearly every call, and while its background work stood still.

**Cause.** The log gathers a write in a buffer, and let go of any over 4 MiB. A node that logs 70 MB a second has such frames once a round takes 60 ms. Each then grew from nothing, by a quarter at a time, which copies it four and a half times into fresh pages.
That is on the store's one thread, so rounds got longer and frames larger. Refusing calls did not end it, since most of a node's log is its neighbours' writes.

| Profile of 8 s | `raftlog.Shard.Append`, s of CPU | The store's thread in all |
|---|---|---|
| That node before the loss | 0.17 | 1.5 |
| Three other nodes after the declaration | 0.14 to 0.17 | 1.5 to 1.7 |
| That node after the declaration, twice | 2.42, 2.65 | 3.9, 3.9 |
| The worst node of two earlier runs | 1.27, 2.07 | 3.1, 3.6 |

In the earlier profiles that line lay under the heir's scans, and we passed over it. It stood out only in a run in which that node had inherited little.

**Fix.** A large buffer is kept until 256 writes in a row have had no need of it. To fill a frame of 5 MiB took 19 ms, and takes 1.5. One of 16 MiB took 65, and takes 5.7.
In [the next run at full size](../orphans-take-turns.md#at-full-size), on worse machines, that datacenter's callers had 57 refusals after the declaration, where they had had 113,053.

**What it costs.** Up to two such buffers, for some seconds after a burst.

**Test.** `TestLargeFramesShareTheirBuffersUntilTheBurstIsOver`, with the mutant `log_grows_a_buffer_for_each_large_frame`.
