# Berth beside Rivet, workerd and Restate
<!-- topic: Speed -->

**Berth carries the most writes, for the least CPU time each, but workerd answers a lone caller sooner and wakes sooner.** Of five targets, one is met.

| Target | `fd41856e`, on a busy machine | `0b38e647` | |
|---|---|---|---|
| A lone write no slower than workerd's | 1.7 times as slow | 2.25 times (1.7 to 2.3, round by round) | **missed** |
| 8 times the best rival's writes a second | 3.8 | 4.8 (4.5 to 5.0) | **missed** |
| 0.5 of the best rival's CPU time for a write | 0.87 | 0.73 (0.65 to 0.75) | **missed** |
| A wake of 50 MB no slower than workerd's | 100 times as slow | 2.4 times (2.1 to 5.2) | **missed** |
| A lone write takes one sync, when each takes 100 ms | 202 ms | 109 ms | met |

The two columns are from different machines, so they do not show whether a lone write has become slower.

## The figures

Each cell is the median and range of three rounds. None was dropped.

| | Berth | Rivet | workerd | Restate |
|---|---|---|---|---|
| 1 caller: a write, p50, ms | 1.71 (1.27–1.73) | 6.03 (5.87–6.43) | **0.76** (0.75–0.79) | 4.85 (4.71–5.37) |
| p99 | 3.81 (2.66–3.92) | 7.76 (7.55–8.64) | **1.07** (1.05–1.08) | 7.10 (6.56–9.55) |
| 1 caller: a read, p50, ms | 0.56 (0.51–0.57) | 1.25 (1.23–1.43) | **0.42** (0.39–0.45) | 4.86 (4.73–5.42) |
| p99 | 1.55 (1.37–1.68) | 2.20 (1.73–2.47) | **0.58** (0.52–0.58) | 7.57 (6.96–9.53) |
| 64 callers, 2,000 actors: writes a second | **11,094** (10,557–11,497) | 2,326 (2,224–2,335) | 1,304 (1,190–1,320) | 1,651 (1,560–1,782) |
| p50, ms | **5.41** (5.23–5.63) | 25.7 (24.8–26.5) | 48.2 (47.8–52.5) | 37.8 (35.7–40.6) |
| p99, ms | **12.1** (11.5–13.9) | 61.3 (59.5–70.8) | 83.4 (82.7–93.4) | 78.4 (76.9–79.5) |
| The servers' CPU time for a write, µs | **348** (341–357) | 2,622 (2,560–2,672) | 476 (465–523) | 2,380 (2,264–2,742) |
| Cores that the servers used | 3.9 (3.8–3.9) | 6.0 (5.9–6.1) | 0.6 | 4.0 (3.9–4.3) |
| 64 callers, 1 actor: writes a second | **14,943** (13,834–16,756) | 2,287 (2,232–2,904) | 1,621 (1,592–1,748) | 260 (231–274) |
| Wake 50 MB and read one key, ms | 6.56 (6.25–14.1) | 29.3 (22.3–31.0) | **2.72** (2.40–3.18) | 11.9 (11.3–12.4) |
| The slowest of those nine wakes | 14.6 | 43.2 | 3.5 | 14.9 |
| A lone write with each sync 100 ms slower, p50, ms | 109 (109–111) | not run | 103 in each | not run |
| Replicas written | 3; it answers after 2 | 1 | 1 | 1 |
| Writes checked; none was wrong, and no call failed | 331,942 | 70,365 | 56,426 | 40,113 |

## The method

Berth `0b38e647`, Rivet 3.0.0, workerd 1.20270101.1, and Restate 1.8.1 with its SDK 1.18.4, on Node.js 24.16.0. The harness is not in this repository.

Each system ran a TypeScript counter, alone and on an empty folder, with telemetry off, in a network namespace that had only loopback. One closed-loop generator called it by key over HTTP/1.1, with no retries and with keys drawn evenly.
Servers and generator shared 8 cores of a 32-core AMD EPYC virtual machine that did nothing else, where a bare `fdatasync` took 0.28 to 0.38 ms. A round was Restate, workerd, Berth and Rivet, always in that order.
Each run took 3 s, after a warm-up of 3 s, which leaves out long compactions. Nothing was tuned.

- **Berth** is `berth dev --hosts-per-dc 1`, with TLS inside, the standby copy on, and one TypeScript host. Requests go to us-east's three nodes in turn. Their CPU time and the host's are counted.
  The other four datacenters, with the standby, and the delay proxy are not: they took 0.66 cores, against 0.46 when idle. That difference would add 18 µs to a write, and all of it 59.
- **The large actor** has 5,000 keys of 10 KB, and the page cache is warm. Berth's kind is `lazy`, Restate's has lazy state, and Rivet's uses SQLite. A round's figure is the median of three actors, woken after 12 s with no calls.
  Each answer showed that the actor had slept, but for Restate's, which keeps nothing awake.
- **Syncs** were slowed with `strace`, for 2 s of writes in a row. [A write at a random moment takes longer](one-sync-for-a-lone-write.md).
- **workerd** is one process, which never used a whole core, so its rate is not that of eight. Its local disk is marked experimental, and these are not the figures of Cloudflare's service.
- **Rivet** is one engine with one partition, and one Node.js process, which saves with `immediate: true`. **Restate** has its defaults, and journals every call, reads too.

## Where the gaps are

- **A lone write** is eight hops, and workerd's is two. Berth's read, with four, is 0.14 ms behind. A write then adds 1.15 ms where workerd adds 0.34, which is one sync.
  So about 0.8 ms goes to the Save, the followers and their three syncs of one shared disk. Even with none of that, a read and a sync would be 0.9 ms.
- **Writes a second.** The host used 0.9 cores, or 82 µs a write, and has one thread for handlers. Eight times Rivet is 18,600 a second, which leaves it 54 µs. See [the host's profile](typescript-host.md).
- **CPU time.** The nodes took the other 266 µs, which is more than the whole target of 238. In one node's profile, on a busy machine, system calls were 29%, and the callers' connections 27% with theirs.
  Parsing HTTP was 2%. No one function is worth a tenth of the gap, but for those calls.
- **A wake.** These are the first three of their kind in each process, after 12 idle seconds. Wakes in a row [took 4.2 ms at 1 MB](past-performance.md#waking-ten-gibibytes) on another machine. We did not find why one round took 14.

## On the way to 0.4.0

The same harness ran on four cores of a machine of 32 that was busy with other work, so **only the ratios mean anything.** Wakes and slow syncs were left out, and no count was wrong.
The first figure is one round of 2 s, with [the second pass's changes](twice-the-load.md#the-second-pass), at a load average of 63 to 80. Then come the median and range of three rounds of 3 s, with `7864e913`, at 88 to 162.

| | Berth | Rivet | workerd | Restate |
|---|---|---|---|---|
| 1 caller: a write, p50, ms | 1.31; 2.94 (1.59–3.45) | 6.46; 12.4 (7.16–13.1) | 0.83; 1.20 (0.90–1.26) | 6.16; 12.2 (8.35–21.5) |
| A read | 0.52; 0.86 (0.62–1.08) | 1.64; 2.53 (1.80–2.81) | 0.52; 0.67 (0.56–0.70) | 5.77; 12.2 (12.2–16.9) |
| 2,000 actors: writes a second | 9,678; 3,060 (1,877–5,043) | 2,018; 920 (788–1,142) | 1,538; 862 (778–1,519) | 885; 558 (479–670) |
| CPU time for each, µs | 216; 559 (397–735) | 1,656; 3,517 (3,212–3,902) | 387; 558 (420–616) | 3,142; 3,986 (3,532–3,988) |
| 1 actor: writes a second | 17,103; 4,422 (3,367–7,653) | 2,818; 1,282 (1,251–1,917) | 1,995; 807 (801–2,021) | 239; 96 (69–143) |

That is 4.8 and 3.3 times the best rival's writes, against a target of 8. In turn with 0.3.0, this build made 4,577, 5,217 and 6,791 a second, against 5,389, 5,840 and 6,170.
