# The delay proxy of `berth dev`
<!-- topic: Speed -->

Berth is judged by its wait over the floor, with 10 ms as the aim. Whatever the proxy adds to a
round trip is counted against Berth, so it has to be small.

## Sleeping accurately

On Linux an idle Go process waits for its timers in `epoll_wait`, which counts whole milliseconds.
A timerfd in the same poller wakes it on time. Both were built, and run alternately three times on a
busy 32-core virtual machine, with 200 round trips of 21 ms each:

    go test ./internal/ops/dev/wan -run '^$' -bench Lateness -benchtime 200x

| Sleep | Round trip's excess, p50 | p99 |
|---|---|---|
| `time.Sleep` (`alarm_other.go`) | 2.20, 2.27, 2.24 ms | 6.7, 4.8, 5.6 ms |
| timerfd (`alarm_linux.go`) | 0.74, 0.83, 0.75 ms | 5.2, 4.5, 3.4 ms |

The timerfd won. Its excess is for both directions together, and includes the four loopback hops and
the benchmark's own wake-ups. The p99 is poor either way, and was not looked into. The proxy never
delivers early, so the error can only make Berth look slower.

One connection over the longest link carried 432 MB/s, which is what its 32 MiB window allows
(`-bench Stream -benchtime 100000x`). That took about 2.3 ms of CPU per MB, sender and receiver included.

## The cost of doing nothing

The first whole cluster, idle, kept the proxy at 74% of a core: its nodes send about 2,700 small wide-area
messages a second. These are single 4 s samples of `/proc/PID/stat` and `/proc/PID/io` for `berth dev`, on the same busy machine:

| `GOMAXPROCS` | 32 | 4 | 2 | 1 |
|---|---|---|---|---|
| Share of a core | 74% | 36% | 27% | 26% |

So half of it was the scheduler waking threads to look for work. `berth dev` now keeps an eighth of the
cores for itself, and at least two, unless `GOMAXPROCS` is set. Whether that is enough at full load is not yet measured.

The other guess was the two reads of the timerfd for each sleep. Dropping them halved the proxy's reads, from 11,000
a second to 5,500, and saved no CPU that could be seen (40% against 36%). The excess afterwards was 0.46 to 0.48 ms
at p50 and 1.2 to 1.6 ms at p99, but the machine's load had changed too. What is left to cut is the number of idle messages.

## What a cut does

A proxy sees a stream, not packets, so it cannot drop some bytes and pass later ones. It holds them,
as the sender's TCP would, and sends them again when the cut ends. A close waits in the same queue.

The kernel completes a connect before the proxy hears of it. So the proxy plays the handshake itself:
it waits one round trip, with both directions open, before it dials the target. A dialler that gives up
during a cut is forgotten at once, which is why an hour of redials holds nothing.

It is kinder than a real network in three ways. A one-way cut leaves the other direction flowing, where
TCP would stall for want of acknowledgements. Held bytes leave the moment a cut ends, not at the next
retransmission. And there is no slow start, loss or bandwidth limit.

Toxiproxy was considered and not measured. Holding connects and closes through a cut, in each direction
apart, is most of this code and would have had to be written for it too.

## Under load

At 20,000 operations a second the proxy used half a core: 28% of it writing, 27% in Go's scheduler, 15% in the runtime's monitor thread, which every system call wakes, and 14% reading.

- It now makes its calls without telling the scheduler, since none can block, and asks for [short turns](bench.md).
- It times a segment from when the kernel received it (`SO_TIMESTAMPNS`), so being slow to read adds nothing. A read that joins two packets bears the later stamp, so nothing is early.
- That makes its lateness measurable, and `berth bench` reports it. It was 0.1 to 0.2 ms at p50 and 2 to 6 ms at p99, with about 100 threads waiting for 18 cores.
- Waking on a grid of 250 µs, so that connections share a wake-up, showed no saving (21% of a core against 19%), and was taken out. One thread fell 100 ms behind.

The machine was too busy to show whether the rest saved CPU: 22% of a core before, and 16 to 21% after.
