# An actor of 10 GiB

<!-- topic: Speed -->

A lazy actor need not fit its host, but its quota was to stay low until each operation had been seen to work at 10 GiB.
`test/e2e/huge_actor_test.go` takes one actor through each, checks every process's memory and a neighbour's writes meanwhile, and at last reads it all. Nodes have budgets of 1 GiB, and hosts of 256 MiB.

    BERTH_SOAK=1 go test ./test/e2e -v -timeout 0 -clusters 1 -run TestAHuge -huge-mib 10240   # 31 GiB of disk

## The operations

Each column is one run, on a busy machine. The first column's rows but the refill had three cores. They have one node in each of three datacenters, and an actor of keys. The refill has three nodes in one, and a database.

| | With many arenas | With one |
|---|---|---|
| The files were on | A disk, but the refill's on a RAM disk | A RAM disk |
| Filling, and then the rest of the standby copy | 182 s, 252 s | 126 s, 246 s |
| A move, under replicated writes | 201 s | 193 s |
| A recovery, after its home was destroyed | 82 s | 68 s |
| A backup | 173 s | 161 s |
| A restore into another cluster | 218 s | 172 s |
| The largest node meanwhile | 946 MiB | 753 MiB |
| Two refills | 35 s, 29 s | 24 s, 26 s |
| The largest node meanwhile | **1,026 MiB, a failure** | 515 MiB |

[That failure was malloc's](bugs/cache-left-memory-in-every-arena.md). A build without cgo passed the refills too, with 702 MiB. No host passed 150 MiB, and no neighbour's write took over 0.4 s. The default for lazy kinds is therefore 10 GiB.
Not tried at this size: an election or a cut during one of these, an evacuation, a failover, or a TypeScript host during them. An election starts a move again, which now costs minutes.

## The pause in a move

One caller writes 16 KiB after another, each replicated. None failed, and all were there afterwards.

| | The write that the move stopped | The very first write |
|---|---|---|
| 1 GiB, three runs | 0.26, 0.22, 0.26 s | 4.0, 2.0, 4.9 s |
| 10 GiB, the second run above | 0.24 s | 0.9 s |

No other took over 0.5 s. The first run at 10 GiB logged only its slowest, 4.4 s, and we took that for a pause that grows with the size.
It is the first write that is slow, long before the actor stops. The fill outruns the copy, and the standby acknowledges the backlog once it is in a journal, but takes no further delta until it has applied that.
We read that cause from the code, and did not time it. To let deltas queue behind the journal would end the wait; we left it, since the backlog itself had taken far longer.

## Wakes

These are calls over HTTP to one node, on a quiet machine of 32 cores, while the host also serves 1,000 actors by Zipf's law, at up to 200 calls a second.
Each figure is the worst of three runs of `c6071e88`, with 40 wakes each, so p99 is the slowest wake.

    BERTH_SOAK=1 go test ./test/e2e -v -count=3 -timeout 0 -run TestTimeHugeWakes -huge-mib 10240 -huge-dir /var/tmp/huge -wake-rounds 40

| p50 / p99, ms | Go | TypeScript |
|---|---|---|
| Wake 1 MiB, and read a key | 1.6 / 3.2 | 2.5 / 7.1 |
| The same at 10 GiB | 1.9 / 5.4 | 3.0 / 6.4 |
| Wake 1 MiB, and read a row | 3.2 / 4.7 | 5.0 / 16 |
| The same at 10 GiB | 5.4 / 11 | 7.1 / 13 |

Three runs with many arenas, alternating with those, were alike: their worst was 7.4 ms at p50, and 16 at p99.
A key costs nearly the same at either size. A row costs 1 to 3 ms more at 10 GiB, since each level of the table is a miss. The kernel's cache could hold all the files, so a cold disk would add its latency to each miss.

## A crowd

A thousand actors of 1 GB would need a terabyte, so that was not run. Instead a host read all of 1,000 actors of 1 MiB, between reads of two of 10 GiB. What it keeps of a lazy actor does not depend on the size.

| The host's budget | Go | TypeScript |
|---|---|---|
| 256 MiB | 132 MiB, and none slept | 236 MiB, but **982 were put to sleep** on the way, [as before](loading-on-demand.md#the-budget) |
| 512 MiB (`-huge-host-mib`) | 235 MiB, and none slept | 374 MiB, and none slept |

Each row is one run, on a disk and three cores of a busy machine. In them, the median insert into the 10 GiB took 1.27 and 1.26 times as long as the write of a key in Go, and 1.23 and 1.30 in TypeScript.

## What other kinds pay

We timed `80427b21`, from just before loading on demand, against `20baabde` with the large writes of `b5bd15ff` on top. Later commits mix in other work, so their part is not measured.
These are three alternated runs, on three cores of a busy machine.

| CPU, in µs | Before | After |
|---|---|---|
| An operation of a shortened `docs/measure.sh load 0.02`, with Go hosts | 389, 384, 390 | 373, 383, 386 |
| A write in TypeScript's `npm run bench` | 242, 264, 239 | 247, 263, 244 |
| A read there | 109, 97, 109 | 123, 100, 101 |
| Go's core alone, the median of 12 runs of `BenchmarkCall`: a read; a write | 1.15; 5.5 | 1.14; 5.4 |

Go shows no cost. TypeScript's runs differ among themselves by far more than the 2% that we allowed, so they settle nothing.
