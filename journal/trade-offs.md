# Both sides of two trade-offs
<!-- topic: Speed -->

The losers are patches in `experiments/variants`. Each build of f10f53a ran **once**, one after the other, on a 32-core machine that ran nothing else, with under 2 s of steal in all.
No run had a failure or a violation. The third trade-off, the consensus itself, is in `consensus-rivals.md`.

    jq '.population=1000000 | .awake=400000 | .phases[0].duration_s=5 | .phases[1].duration_s=15' workloads/peak.json > short.json
    bin/berth bench short.json --scale 0.01 --concurrency 2048    # and 0.25
    bin/rivals calls --binary bin/berth --systems berth --callers 16 --http-callers 16 --warm-up 1s --measure 4s

## A lease, or a consensus read, for get-or-create

| At a hundredth of the peak, ms | Freshness leases | A read from a majority |
|---|---|---|
| Get-or-create of a known key, p50 | 0.4 | 0.4 |
| The same, p99 | **1.0** | 152 |
| Destroy, p50 | 250 | **104** |
| Destroy, slowest | 457 | **305** |
| µs of CPU an operation | 947 | 1,023 |

A home answers for its own actors either way, so only the 15% of get-or-creates from abroad differ. That is enough to put a whole round trip into the number.
Leases cost each destroy about 150 ms, which is the round trip to the farthest holder, and up to 2 s more just after a holder is cut off or a leader changes.
There are 225 get-or-creates to each destroy, and an actor goes on serving while it is being marked. Leases win.

Three alternating runs of dbce2c6 on a very busy machine said the same: a p99 of 6 to 8 ms against 158, and destroys at 265 ms against 110.

## A fixed or an adaptive beat

[event-loop.md](event-loop.md) says what the beat is. The patches change it in nodes, hosts and the Go client alike.

| | | Adaptive | Always | Never |
|---|---|---|---|---|
| A hundredth of the peak | Awake call, p50 and p99 over the floor, ms | **0.9, 2.5** | 2.4, 5.8 | **0.9, 2.6** |
| | µs of CPU an operation | 947 | **633** | 965 |
| A quarter | Awake call, ms | 3.7, 9.8 | 3.7, 9.7 | **1.9, 6.9** |
| | The number, ms | 17.5 | 16.7 | **14.0** |
| | µs of CPU an operation | **138** | **133** | 233 |
| 16 callers who each wait | Calls a second, by the Go client | **25,400** | 8,100 | **27,700** |
| | Over HTTP | 13,000 | 6,300 | **17,500** |

Never is the quickest while there are cores to spare, but at a quarter it takes 19 cores where a beat takes 11. Always is the cheapest, but it nearly triples a light load's wait,
and leaves callers who wait with a third of their rate. Adaptive is close to never where waiting matters, and to always where CPU does, so it wins.

We had this wrong at first. With the earlier beat of 500 µs in the transport, on a very busy machine, always cost 40% *more* CPU at light load, and never only 6% more at a quarter.

### What callers who wait still pay

The same command, against the build before the loop, in turn and once each ([results](results/callers.json)):

| Callers | bb95dbc, calls a second and µs of the servers' CPU | 0cdbfb5 |
|---|---|---|
| 1 | 2,000; 449 | 2,300; 351 |
| 16 | 11,500; 133 | 15,300; 96 |
| 128 | **70,800**; 36 | 53,100; 23 |

At 128 callers the loop is a quarter slower, for a third less CPU. A trial drops the beat only for a gain of a third, which is about what there is to gain here.
Sixteen callers made 15,300 calls a second in this run and 25,400 in the one above, so single runs of 4 s show only large differences.
