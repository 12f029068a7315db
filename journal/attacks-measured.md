# What the defenses against attacks achieve, and what they cost
<!-- topic: Exposing it, and operating it -->

The pages on [charging before parsing](charging-before-parsing.md), [quotas](quotas.md) and [stopping a caller](stopping-a-caller.md) have latencies from a very busy machine.
These figures were taken on a quiet 32-core machine. It is virtual, and its host has other users. Every run that we made is here.

There were two targets. Under each attack, the victim has no failure and a p99 of at most 25 ms, and the node stays under 1 GiB. And the main job costs at most 2% more CPU.

- In [the latest runs](#the-latest-runs) no attack made anything fail, and the node stayed under 1 GiB. **One of five runs of `half-frames` missed the 25 ms,** and so did one with no attack.
- The median cost over `282ff26` is now 1.8%, but **the runs vary too much to show that it is under 2%.**

The next two sections are of earlier commits, when three attacks missed and the cost was 4 to 5%.

## The attacks

```sh
make typescript
go run ./experiments/attacks -cores 0,1 -other-cores 4-31
```

The node is that of `9ceb255`, with two cores. Both namespaces are made by `berth namespace create`, so they have the default quotas, and no limit is set.
The victim writes 100 times a second for 10 s, so its p99 is about its tenth slowest write. The attacker has the victim's source address. Each figure is from one run.

**None of the victim's writes failed, and no health check did.** The second table has the attacks that we added to the review's.

| Attack | p50, ms | p99, ms | Peak MiB | New callers: failed, of 52 | Slowest, ms | |
|---|---|---|---|---|---|---|
| `none` | 2.2 | 3.5 | 46 | 0 | 8 | |
| `healthz` | 2.5 | 6.7 | 66 | 0 | 283 | |
| `bad-signatures` | 2.5 | 6.1 | 69 | 0 | 304 | |
| `silent` | 2.2 | 14.0 | 178 | 0 | 675 | |
| `greetings` | 2.3 | 4.9 | 55 | 0 | 318 | |
| `half-messages` | 2.2 | 10.4 | 368 | **1** | 1,006 | |
| `empty-entries` | 2.8 | 8.0 | 88 | 0 | 11 | |
| `unknown-fields` | 2.7 | 10.0 | 57 | 0 | 11 | |
| `creates` | 2.3 | 5.4 | 124 | 0 | 10 | 5,476 keys were created, at the subject's rate. |
| `heartbeats` | 2.2 | 3.7 | 65 | 0 | 9 | |
| `large-backup` | 2.4 | 16.7 | 312 | 0 of 30 | 19 | The quota stopped the actor at 127 MiB. The backup took 4 s. |
| `steady-writes` | 3.8 | 5.6 | 150 | 0 | 11 | 13,000 writes a second. |
| `poison-call` | 2.5 | 4.9 | 46 | 0 | 9 | None of the six hosts died. |

| Attack | p50, ms | p99, ms | Peak MiB | New callers: failed, of 52 | Slowest, ms |
|---|---|---|---|---|---|
| `half-frames`, two runs | 3.2, 3.4 | **31.3, 30.4** | 428, 422 | 0, **1** | 754, 2,918 |
| `half-bodies`, two runs | 2.2, 2.2 | **28.9, 31.8** | 582, 669 | **1, 1** | 1,031, 1,027 |
| `host-entries` | 2.4 | **51.1** | 160 | 0 | 77 |
| `writes`, which reached 42,000 a second | 4.0 | 8.5 | 245 | 0 | 17 |
| `handshakes` | 2.6 | 6.9 | 56 | 0 | 284 |
| `big-headers` | 2.7 | 11.7 | 115 | 0 | 301 |
| `slow-headers` | 2.4 | 12.5 | 229 | **1** | 1,018 |
| `empty-strings` | 3.1 | 9.1 | 91 | 0 | 10 |
| `large-calls` | 3.0 | 10.2 | 175 | 0 | 22 |
| `empty-fragments` | 2.8 | 5.6 | 49 | 0 | 10 |
| `pings` | 3.5 | 7.5 | 54 | 0 | 12 |
| `forbidden` | 2.8 | 9.4 | 67 | 0 | 300 |
| `many-tokens` | 4.2 | 13.0 | 83 | 0 | 226 |
| `refreshes` | 3.0 | 8.9 | 66 | 0 | 16 |

[The causes of the three misses](#why-three-attacks-missed) were found later. Each new caller that failed was a Go client whose connection was reset during its greeting.
Those four attacks open 2,000 or more connections at once from its address, which is [a known limit](../docs/operations/limits.md#what-is-not-limited).

### Why three attacks missed

We took CPU profiles and execution traces on a busy machine (load 35 to 110), where latencies are only a guide. [The latest runs](#the-latest-runs) show the result on a quiet one.

- **`host-entries`.** The budget paced the frames, but each was decoded in one piece on the loop, for about 60 ms, and no socket was read meanwhile. A frame that is costly to decode is now decoded on the goroutine that waits for its payment.
- **`half-bodies` and `half-frames`.** Most slow writes came while 2,000 connections arrived, and some when they all closed. Handshakes, large reads, accepting and garbage collection each kept to their share, but together filled both cores.
  The loop then waited for up to 220 ms in Go's run queue, behind goroutines that had paid. Budgets now pay out at a quarter of their rate while that queue is long. Closing is still not paced.

| Victim's p99 in ms, in alternate runs | Before | After |
|---|---|---|
| `half-frames` | 1,026, 158, 169, 46 | 82, 120, 137, 68 |
| `half-bodies` | 93, 103, 252, 160 | 176, 104, 205, 63 |
| `host-entries` | 33, 71, 49, 40 | 26, 91, 43, 120 |

Two more changes were tried and dropped. Accepting more slowly while the run queue is long made new callers wait in the kernel, which serves no address before another: 2 or 3 of 52 failed.
With 250 connections for a subject instead of 2,000, the attacker's refused connections came back without pause, and 10 or 11 of 52 failed.
The Go client now tries again when a node hangs up during the greeting, since a crowded node serves the newest caller first.

### A tenant that writes a lot

The review measured a p99 of 46 ms beside 13,000 writes a second. We expected to need a default `requests_per_second` for created namespaces, and so also measured with one, as in `-limit requests_per_second=5000`.

| Victim's p99, ms | No limit | 5,000 a second | 2,000 a second |
|---|---|---|---|
| `writes` | 8.5 | 7.0 | 5.6 |
| `steady-writes` | 5.6 | 5.7 | |
| `creates` | 5.4 | | 5.4 |

The target is met with no limit, so we added no default. That does not show that anything was fixed: no change was aimed at this attack, and we did not run `282ff26` on this machine.
The 256 callers of `writes` used only 0.85 of the node's two cores. A tenant with more callers, or a node with a slower disk, may still delay the others until the operator sets a rate.

## The cost

The workload is the peak with a tenth of its population and a fifth of its awake actors. No run had a failure or a violation.

```sh
jq '.population = 4000000 | .awake = 400000 | .phases[0].duration_s = 10 | .phases[1].duration_s = 30' workloads/peak.json > short.json
bin/berth bench short.json --scale 0.25 --concurrency 4096
```

First the two commits ran alternately, at 81,881 operations a second. One datacenter's processes were profiled in each run.

| Runs 1, 2, 3 | `282ff26` | `b85b7b2` |
|---|---|---|
| CPU an operation, µs | 152.9, 146.6, 152.4 | 151.3, 160.2, 167.2 |
| p99 over the floor, ms | 17.4, 16.6, 17.5 | 15.8, 17.7, 17.7 |
| Steal, s | 5, 3, 11 | 2, 2, 26 |

The median is 5.1% higher, but one commit's runs differ by 10%, so this cannot resolve 2%. We then ran two clusters at the same time, so that both met the same noise.
Each had `--scale 0.125 --concurrency 2048` and its own `--port`, with phases of 8 and 25 s. Two clusters crowd the machine, so only the ratio in each row means anything.
`c9a8cd1` has most of the work on lost data, deadlines and backups that came after `282ff26`, and none of the defenses.

| Beside `9ceb255` | Its CPU an operation, µs | That of `9ceb255` | Difference | p99, ms: its own, and that of `9ceb255` | Steal, s |
|---|---|---|---|---|---|
| `282ff26` | 239.0 | 248.4 | **+4.0%** | 55, 34 | 29 |
| `282ff26` | 208.8 | 219.8 | **+5.3%** | 151, 211 | 292 |
| `c9a8cd1` | 233.9 | 235.9 | +0.9% | 45, 46 | 100 |
| `c9a8cd1` | 239.1 | 241.9 | +1.2% | 42, 37 | 110 |

So about 1% came after `c9a8cd1`, and by subtraction 3 to 4% came before it. Nearly all of it is in the nodes. The profiles show no single cause:

| New since `282ff26` | Share of that process's CPU | One of the defenses? |
|---|---|---|
| Raising and saving the beat in each batch that has a Save (`shard/home/state.go: countSave`) | 0.8% of a node, besides storing and replicating that entry | No |
| Scoping an idempotency key to its subject (`wire.ScopeIdempotencyKey`) | 0.6% of a node | No |
| Scanning a frame before it is decoded (`wire.Measure`) | 0.5% of a node | Yes |
| Judging an actor's growth (`sdkcore/host/quota.go: chargeGrowth`) | 0.6% of a host | Yes |

We would try the beat first: it writes the shard's whole progress record, where one number would do.

## The latest runs

These are of `c1068620`, with the same command. Those marked * are of `35c5ee0e`, which has the fix described below. No write, new caller or health check failed in any run.

| Attack | Victim's p99, ms | Peak MiB | Attack | Victim's p99, ms | Peak MiB |
|---|---|---|---|---|---|
| `none` | **29.0**, 3.7\*, 3.9\* | 76 | `unknown-fields` | 5.7 | 585 |
| `healthz` | 7.9 | 505 | `host-entries` | 19.1, 17.1 | 576 |
| `bad-signatures` | 5.9 | 315 | `large-calls` | 6.6 | 621 |
| `bad-calls` | 6.1 | 292 | `small-calls` | 13.0 | 552 |
| `silent` | 12.3 | 382 | `empty-fragments` | 5.2 | 351 |
| `greetings` | 18.7 | 507 | `pings` | 6.2 | 503 |
| `handshakes` | 5.3 | 556 | `forbidden` | 9.1 | 564 |
| `big-headers` | 7.3 | 560 | `forbidden-calls` | 12.3 | 509 |
| `slow-headers` | 9.5 | 595 | `many-tokens` | 12.1 | 415 |
| `half-messages` | 17.7 | 794 | `refreshes` | 9.0 | 226 |
| `half-bodies` | 14.1, 13.7 | 791 | `creates` | 7.2 | 426 |
| `half-frames` | **187.4**, 11.7, 18.9\*, 21.5\*, 19.8\* | 613 | `heartbeats` | 5.3 | 100 |
| `unread-replies` | 9.6\* | 818 | `reconnects` | 11.3 | 334 |
| `unread-responses` | 13.0\* | 776 | `heartbeat-flood` | 17.4 | 216 |
| `unread-messages` | 21.3\* | 721 | `large-backup` | 13.8 | 734 |
| `unread-streams` | 15.9\* | 857 | `writes` | 9.9 | 605 |
| `empty-entries` | 7.7 | 576 | `steady-writes` | 7.0 | 556 |
| `empty-strings` | 7.2 | 574 | `poison-call` | 4.4 | 78 |

- **We do not know the cause of either miss.** The run with no attack came straight after the build, whose files may still have been going to the disk. No change between the runs of `half-frames` was aimed at it.
- **New callers can be slow.** The slowest waited up to 4.1 s under `half-frames`, and about 1 s under the other attacks that open 2,000 connections or more.
- **Memory is higher than in the earlier runs,** because a node with a large budget lets up to 512 MiB of garbage build up between collections.

### Callers that never read

The shares `sends` and `sockets` grew with the node's budget, to 2.9 GiB each on this machine, and an HTTP response that waited for its reader was charged to nothing. We added four attacks to test that.
Both shares are now at most 128 MiB, like `reads`, and a large HTTP response is charged to `sends` while it is being written. The price is that a namespace whose slow clients have about 100 MiB waiting at one node loses connections, however large that node is.

| Peak MiB in 30 s, on a busy machine | Before | `sends` at most 192 MiB | At most 128 MiB |
|---|---|---|---|
| `unread-replies` | 1,018 | 963 | 750, **1,216** |
| `unread-responses` | **1,350** | 849 | |
| `unread-messages` | **4,587** | 758 | |
| `unread-streams` | | 959, with parts of 64 KiB | 886, 877 |

The last column ran at load averages of 210 to 280. We have not explained the 1,216 MiB, but suspect that the garbage collector was starved of CPU time.
One later run of `unread-replies`, at a load of 5, peaked at 727 MiB.

### The cost

`docs/measure.sh quarter` ran alternately at 81,881 operations a second, with no failure or violation.

| Runs 1, 2, 3 | `282ff26` | `412d66d0` |
|---|---|---|
| CPU an operation, µs | 185, 168, 156 | 178, 171, 163 |
| p99 over the floor, ms | 28.4, 20.0, 77.4 | 20.3, 18.8, 18.2 |
| Largest node, MiB | 434, 435, 438 | 876, 880, 867 |
| Steal, s | 180, 17, 3 | 49, 24, 51 |

The medians differ by 1.8%, and the pairs by -3.8%, +1.8% and +4.5%. This compares all changes between the two commits, and not only the defenses.

## After limits were shared among namespaces

One run of each attack but `large-backup` and `poison-call`, on `32b96246`, with `-for 5s -cores 28,29 -other-cores 22-27`.
Other work kept the machine's load average between 104 and 229, so the latencies say nothing about the target: with no attack, the victim's p99 was 96 ms.

- **None of the victim's writes failed,** of about 520 in each of the 34 runs. Its p99 was between 31 and 457 ms, and the node's peak was 710 MiB.
- **Four new callers and three health checks failed,** in three runs. The first failure of each kind was a connection that was reset, and the slowest of them took 5 s.
  Each of those attacks opens 2,000 connections or more at once from the victim's own address, which is [a known limit](../docs/operations/limits.md#what-is-not-limited). We did not repeat them on a quiet machine.

| Attack | New callers that failed | Health checks that failed |
|---|---|---|
| `unread-streams` | 1 of 31 | 0 of 13 |
| `unread-responses` | 2 of 30 | 2 of 13 |
| `slow-headers` | 1 of 28 | 1 of 12 |

## Every attack again

One run of each, on `1471becb`, with `-cores 27,28 -other-cores 29-31`. Other work kept the load average between 42 and 69.

- **None of the victim's writes failed,** in 36 runs. Its p99 was between 8 and 87 ms, and over 25 ms in 9 of them. The node's peak was 796 MiB.
- **Two new callers and two health checks failed,** all under `slow-headers`, and it did much the same in two more runs. The slowest took just over 5 s, which is when a node closes a connection that still waits for its handshake.
  That is [an open bug](bugs/handshake-flood-shuts-out-newcomers.md), and it fits the failures of the section above.

## After gateways limited large calls

One run of each, with [that limit](bugs/large-calls-crowd-out-work.md#many-callers), and `-cores 27,28 -other-cores 29-31`. The load average was between 98 and 197, so the latencies say nothing about the target: with no attack, the victim's p99 was 26 ms.

- **None of the victim's writes failed,** in 36 runs. Its p99 was between 13 and 578 ms, and over 25 ms in 30 of them. The node's peak was 797 MiB, under `large-calls`.
- **Two new callers and four health checks failed,** under `bad-calls`, `slow-headers`, `half-bodies` and `half-frames`. Each connection was reset, and the slowest took just over 5 s, which fits the same open bug.
