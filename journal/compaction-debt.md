# Compaction debt is a sawtooth
<!-- topic: Speed -->

At the whole peak on separate machines, one node's compaction debt grew from 2.0 to 9.5 GB in 140 s, and its profile had flushes but no compactions. Would a longer run stall?

**In a replay of one node's share it levels off, and never slows a write.** Nothing was changed.

    go test ./internal/store/state -run - -bench Peak -benchtime 1x -timeout 1h -scale 1 -minutes 28 -every 1 -buffers 2350 -live

| Minute | 1 | 2 | 4 | 6 | 9 | 13 | 15 | 18 | 21 | 23 | 24 | 28 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Debt, GiB | 0 | 9.2 | 4.9 | 11.5 | 6.5 | 13.5 | 5.6 | 13.0 | 6.7 | 12.9 | 6.0 | 11.7 |
| Tables and blobs, GiB | 3.1 | 4.3 | 6.1 | 8.2 | 7.1 | 10.1 | 7.2 | 10.0 | 7.8 | 9.7 | 9.0 | 9.7 |

Level 0 is compacted once it has eight layers, which takes three to six minutes with buffers this large. So a run of 140 s can see only the rise.
Level 0 never had more than eight layers, and writes are slowed from 32. The store's pressure stayed 0, and each minute took a minute.

The estimate is far above the work: the minute in which it fell by 6 GiB wrote only about 1.3 GiB more than one with no compactions. We believe that it counts the blobs that tables point to, which compactions seldom copy.

The work does come in bursts. A Save cost 8 to 10 µs in the background in most minutes, and up to 27 in the others: 0.15 and 0.5 of a core. **A short run at full size understates a node's CPU** by about 0.1 of a core.

With 600 MiB of buffers, and not in real time, 30 minutes went between 0.3 and 12.6 GiB in the same way.

## What this does not show

Each is one run, with its files in memory. The first has the real pacing of flushes and compactions, but no Raft log beside them, and no disk that could fall behind. Its heaviest minute wrote about 40 MB/s.
Its creates also keep adding data, a little. No cluster has run for that long with these buffers.
