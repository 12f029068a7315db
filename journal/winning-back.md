# What the later features cost the main job
<!-- topic: Speed -->

## The problem

At a quarter of the peak, `f10f53a` had the number at 17 to 18 ms and 141 to 148 µs an operation. Later builds had 19 to 22 ms and 159 to 172 µs, on other days.
Sockets, streams, alarms, tokens, limits, traces and moving replicas had come between, so we blamed them.

**They cost 2 to 3% of the CPU, and no wait that we can show.** The rest was probably the day. About 1% is now won back. The search also found that a call to a sleeping actor could wait almost twice as long as it had to.

## How to see 1% on a busy machine

Everything here ran on 12 cores of a busy 32-core machine, which has no counters of instructions. In turn, `f10f53a` cost 204 and 231 µs, and the later build 228 and 226.
So we ran two builds **at the same time on the same cores**, where both get the same noise. The level still went from 175 to 267 µs, but the gap within a pair held to about 1%.
All traffic is in one datacenter, so that its nodes have about the load that they have at a quarter. The idle datacenters are counted too, so these µs are not those of other pages.

    jq '.population=1500000 | .awake=1000000 | .phases[0] += {weights: [1,0,0,0,0], locality: 1, duration_s: 5} | .phases[0].rates.move=0 | .phases[1].duration_s=18' workloads/peak.json > one.json
    export GOMAXPROCS=4
    old/berth bench one.json --scale 0.045 --concurrency 2048 --port 26000 &
    new/berth bench one.json --scale 0.045 --concurrency 2048 --port 27000

| Pairs, µs an operation | | |
|---|---|---|
| `f10f53a`, and `130a9a9` | 262 and 267; 225 and 231 | 2 to 3% more |
| Without this page's changes, and with | 183 and 181; 230 and 226; 226 and 225 | 1% less |
| `f10f53a`, and with them | 186 and 192; 205 and 208; 227 and 230 | 2% more |

The gap is in the nodes: hosts and the generator differed by 1%. In `perf` it is spread over the leaders' inboxes and the rest of `node` (0.9% of a node), the gateway's tenants and tallies (0.6%),
larger messages (0.5%) and tokens (0.5%). Each is a check that we want. Medians of waits can be compared in this way, but a p99 of creates is the slowest few of 400, and says little.

## A call to a sleeping actor went to its old host first

A call to a sleeping actor should take one commit more than one to an awake actor: 2.7 ms. It took 6 or 7 more. The node's counts of events said why: 909 of `evicted a stale generation`, about one for each such call.

A gateway keeps a route for 45 to 90 s, and by default an actor sleeps after 30. The call followed the route. The host had forgotten the actor, and asked the home for its state.
The home refused, after a commit. Only then did the gateway ask for a wake. Now a home tells its datacenter's gateways when an actor leaves its host (`shard/home/home.go: retireRoute`).
It is the message that a destroy already sends, and it may wait for company. If it is lost, the call goes the old way.

| Calls to sleeping actors, ms over the floor; four pairs | Before | After |
|---|---|---|
| p50 | 11.1, 9.1, 10.7, 10.8 | **6.6, 5.3, 6.5, 6.5** |
| p99 | 22.3, 15.4, 22.0, 22.4 | **16.9, 10.4, 15.5, 15.0** |

This helps only an actor that is called within 90 s of its last call. In these short runs all were, since setup had just made them. After the long setup of a full-size run few would be.

The first try sent only the key, and at once. The simulator refused it, since every binding that leaves a leader must be a decided one. The message changed, and the check did not.

## Votes and wakes pass Saves

A write waits to be proposed while two batches commit, and a create pays that [three times](three-commits.md). [Four in flight](full-size.md#the-attacks) had bought 2 to 4 ms for 4 µs.
But only votes, decisions and wakes need it, and they are few. So their batch now gathers only behind others like it (`shard/lead/term.go: Hurry`). A flood of them is batched as before.

| A create's p50, ms over the floor | Before | After |
|---|---|---|
| 12 shards | 8.8, 8.8 | 8.7, 8.7 |
| 3 shards, so that each has a whole peak's writes | 9.3, 10.7 | 9.3, 10.3 |
| 12 shards, and a sleep of 1.5 ms put before each sync | 22.8 | **21.2** |
| 3 shards, and that sleep | 23.0 | **20.5** |

**With fast commits it gains next to nothing.** It stays for slow ones, which separate machines have had, though it was not run on those. CPU was the same within 3% in every pair.
With creates alone, at 1,000 and 2,500 a second, the p99 was worse in the first four pairs. It was better in three of the next four, and CPU did not move, so we take that for noise.

## Fewer yields

A worker that sleeps in the kernel [must yield within 10 ms](event-loop.md), and each yield wakes another thread. It slept for up to 4 ms, and yielded after 5. Now it sleeps until it must yield, after 8.
Sleeping and the scheduler went from 13.1% of a node's profile to 12.1, and from 19.1% of a host's to 17.0.

## In turn

Two busy datacenters at scale 0.1, with 15% of calls from abroad and 22 timed seconds. The builds ran one after another, three times round. Nothing failed.

| | `f10f53a` | Before, `fa78db6` | After |
|---|---|---|---|
| The number, ms | 18.5, 49.3, 75.6 | 23.5, 25.2, 19.3 | 16.8, 24.2, 24.4 |
| Sleeping actors, p99 | 18.5, 41.6, 19.0 | 20.3, 23.7, 19.3 | **11.6, 14.3, 14.0** |
| New keys, p50 | 10.6, 12.5, 10.0 | 11.0, 11.8, 10.4 | 9.9, 11.0, 10.7 |
| µs an operation | 185, 192, 175 | 187, 194, 185 | 172, 192, 183 |

**So the number is not shown to be better.** New keys still set it, by the slowest 11 of 1,138.

At light load an awake call took 1.1 ms at p50, before and after. A hot actor's best was 28,800 writes a second in both, and memory was the same.

## What did not help

Each is one pair, unless it says otherwise.

| | |
|---|---|
| Building with a profile (`-pgo`) | 1% less CPU in one pair, and 1% more in another. A build took 230 s of CPU. |
| Huge pages for the heap | 231 µs against 229 |
| Reading sockets after each sync, if half a beat has gone | 0.2 ms off an awake call, for 3% more CPU. After four fifths of a beat, no gain and no cost. |
| Waiting 3 ms, not 1, before calling another worker | 205 against 206 |
| A pointer from each request to its line, in place of three lookups | What the lookups cost, the allocation did. |
| Yielding by the runtime's own `goyield`, which wakes nobody | 6% of a host and 1% of a node. Left out: it needs `go:linkname` in the SDK, and as we read the scheduler a worker could be left behind the collector. |

We suspected that trials dropped the beat by mistake. In a steady run none did. We also looked for slow tasks: those over 1.5 ms were syncs, or had mostly waited for a core.

## On a quiet machine, at the end

`a8ac31c` had the number at 18.5, 18.4 and 21.4 ms, for 161 to 165 µs. Calls that wake had a p99 of 13 to 15 ms, where `f10f53a` had had 17 and 18.
The baseline cost 280 µs on both days, which speaks against blaming the day for all of the gap to 141 and 148; though it saturates the machine, and may not feel the same things.
For that, `f10f53a`'s own read-only calls went from 15 or 16 µs on its day to 20 to 22 on this one, in turn with 20 to 23 for `a8ac31c`. So the day matters a great deal.
What would settle it is the two builds in turn at a quarter of the peak on a quiet machine, and that has not been run.

## What is left

A node's profile is 45% kernel: the log's sync is 15%, and sending 11%. Those are paid for each beat and not for each call, which is why small savings in Go do not show.
With two processors, and so no spare worker, a process cost 12% more than with four. We did not look into it.
