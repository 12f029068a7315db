# Waking megabytes
<!-- topic: Speed -->

## The problem

With `big-states.json` the number was 237 ms, set by calls that wake an actor. Calls to awake actors had a p99 of 85 ms against 10, and we took that for harm to neighbours.

All figures are from 16 cores of a busy 32-core machine, with disks in memory. Most runs lost much time to steal. Loops of the idle scheduling class, which keep virtual cores from halting, lessened that, and the runs in the tables had them.

    jq '.population=20000 | .awake=2000 | .phases[0].duration_s=2 | .phases[1].duration_s=15' workloads/big-states.json > big.json
    bin/berth bench big.json --scale 0.06 --concurrency 32

## It was not the neighbours

We sorted the record's calls to "awake" actors by what was being done to their own actor just then. A key's class is how it was drawn, so one that is being moved counts as awake.
The last column has the same operations, with states of 1 KB. These three ran in a row with no steal to speak of. Times are ms over the floor, from when the call was sent.

| | Before | After | After, 1 KB states |
|---|---|---|---|
| Calls that wake: p50, slowest of 80 | 36, **164** | 22, **69** | 2.4, 4 |
| All 44,920 calls to awake actors: p99 | 69 | 54 | 12 |
| The 98% whose actor was left alone: p99, slowest | 6.5, 100 | 5.3, 47 | 4.4, 39 |
| The 1% whose actor was being moved: p50, p99 | 155, 523 | 153, 499 | 129, 384 |
| Calls to awake actors that took over 85 ms | 435 | 424 | 342 |

Neighbours lose about a millisecond. The p99 of awake actors falls on the edge of those that are stopped for a move, since this workload moves each actor every 80 s.
A move stops even a tiny actor for two round trips, and megabytes add a fifth to that at the median, which is enough to tip the percentile.

In two more pairs the delay proxy itself ran 14 to 41 ms late at p99. Waking went from 76 to 50 ms at p50, and from 68 to 52; the slowest from 387 to 399, and from 325 to 206.

## First attack: each page sorted all the rest

In a profile, 58% of reading pages was sorting. State that was written of late, as after a move, is still in the shard's buffer. Each page is a new scan, and a scan
sorted every buffered entry from its start to the end of the actor. So a load was quadratic, and ran in its leader's turn.

A buffer's runs now also end where their keys stop rising, so a scan finds its place in each by bisection. It sorts only a helping of 256 entries from each run, and doubles that when it has used them up.

| `go test ./internal/store/state -run - -bench Pages`: 8 MiB, ms | Before | After |
|---|---|---|
| Buffered | 119, 98, 143 | 5.3, 5.0, 4.7 |
| Flushed | 8.2, 7.9, 5.1 | 11.9, 7.5, 8.9 |

A scan of flushed state does none of this, and we take its difference for noise. There are more runs to walk: in the replay of the peak a scan took 104 µs twice, against 88 and 99. Applying and flushing showed no change.

## Second attack: a round trip for each page

A host asked for a page only on getting the last, so reading, sending and decoding took turns, with a beat between each. Now [the home keeps four pages ahead](../internal/shard/home/load.go),
and takes each `Load` as word that the pages before it arrived. A repeated `Load` sends it back. Hosts did not change, in Go or TypeScript.
A shard sends one page a turn, at 512 MB/s at most for all its loads, so that a load cannot keep its leader from calls.

Here ten actors were woken each second, with 500 calls beside them, on eight cores. The builds ran alternately.

| Two runs | Before | Sorting less | And pages ahead |
|---|---|---|---|
| ms to wake, for each MB | 19.5, 23.9 | 13.5, 13.2 | 8.5, 9.7 |
| Slowest of 58 wakes | 159, 191 | 80, 95 | 53, 56 |
| Other actors' calls, p99 | 5.2, 15.7 | 4.3, 5.6 | 10.4, 12.4 |
| The proxy's lateness, p99 | 2.3, 22.3 | 1.2, 3.6 | 8.2, 8.3 |

The neighbours' p99 follows the machine's noise there, so it cannot show that sending ahead is free. The quiet runs above had them no worse.

**Why it is safe.** A host takes a page only while it is loading, in order, and of its session, as before. A loading generation saves nothing, so its state is the same whenever a page is read.
What is new is that a page may leave in a later turn than its `Load` came. A page is leave to run, and a host forgets an ended generation once no frame sent before its end can arrive.
So the home checks, as it sends each page, that the generation is still the awake one. A test and a mutant hold it to that, and 1,500 more seeds of the simulator reached that check nine times.

The price is that a host's window of 512 KB now admits up to 2 MB of pages from one shard. Small states never come this way. A short `peak` at scale 0.015 took 1,096, 1,104 and 1,086 µs an operation, against 1,104 and 1,135 before.

## What is left

A megabyte still takes about 9 ms to wake, and the profile is flat: reading the store, TLS, and allocating each 512-byte entry at both ends. So 8 MB misses the 25 ms.
Only loading entries on demand would mend that, and a handler's `Get` would then have to wait.

Copying a moving actor while it is being marked would win back most of what its bytes add to the stop. Pages would then share keys, and their order would matter. It was not built.
