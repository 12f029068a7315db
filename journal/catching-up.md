# Catching up, and flow control between replicas
<!-- topic: Speed -->

Under heavy writes on 35 machines, followers fell behind and were still receiving snapshots minutes later.

**How far to trust the figures.** Except for those [on separate machines](#on-separate-machines), they are single runs of `BenchmarkCatchUp` in `internal/store`: three stores of 12 shards in one process, with TLS sockets, one disk and one loop.
The machine was shared, with a load average of 50 to 220 on 32 cores, so p99 varied threefold between identical runs. They show collapses. They cannot show whether callers' p99 at most doubles.

## The causes

Each was first shown by a test in `catchup_test.go` that failed, in the store's simulator.

| Cause | What the test saw |
|---|---|
| The log was trimmed at a fixed size, even while a snapshot was on its way. All shards were sent at once, so each took longest. | An empty disk never caught up under continuous writes. |
| Any election ended every transfer, and every node that rejoins causes one. | Three snapshots for one shard. |
| Snapshots were read on the goroutine that flushes. | None was sent while a flush hung. |
| A shard went back to its preferred leader while that was still being sent the others. | The hand-over came after 3 s, in the middle of a snapshot. |
| A follower with full buffers dropped appends, and Raft sent them again. | 22 KB were sent to it in vain, while 20 KB were written. |
| Each shard could have 2 MiB on a link, ahead of all shards' heartbeats. | A burst on a slow link caused 16 elections. |

Old entries were also read from the disk on the store's loop, which stopped every shard meanwhile.

**The memory was not found here.** Those nodes held 12 to 24 GB. With five times the writes that the links could carry, and an empty follower, the three old stores together held 756 MiB of live heap.
That is with each leader's caller keeping at most 16 MiB in flight, as `lead.Term` roughly does. So Raft's entries, reads of old log and the queues between three stores do not explain it.
The store did trust its caller for that bound, and now has its own.

## What was built

**Flow control** (`flow.go`). Each packet ends with running totals of the entry bytes sent and received, and with the rate at which its sender can take more. Totals need no retransmission.
A link holds 1 MiB, or what it lately delivered in 25 ms. The rate is unlimited until flushes or compactions fall behind, and then falls continuously to zero at full buffers, or at 96 layers in level 0. A leader applies its own rate to its proposals.

- *Delaying acknowledgements at the follower* lost: the follower would have to hold what it had delayed, 2 MiB for each shard, and the link would still be full.
- *Tokens returned for each Raft entry,* as in CockroachDB, lost: one shard that drops appends would keep the tokens of all, and each change of term must return them.
- *A third connection for heartbeats* lost: it bounds nothing else.

**Old log** is read on another goroutine. Raft is given entries of the right length with no data, and they are filled in while they wait in the peer's queue.
Returning no entries until a cache was ready lost, since Raft then sends only one message for each prompt.

**Retention** (`retain.go`). A shard keeps up to half its size in log for a peer that lacks it, and more for one that has made progress in the last 10 s.
The factor of two is an estimate: replay and snapshots ran at about the same rate here, but replay also costs flushes and compactions.
Having the receiver take live appends during a transfer lost: it needs a second log beside Raft's. With all peers current, a node keeps about 14 files, not 24, and deletes the surplus away from the log's writes.

**Snapshots** (`snapshot.go`). The receiver asks each sender for one at a time, and for at most three in all. The shard is captured only then. Four at a time was no faster than two (5.8 s against 4.4).
The transfer outlasts elections, and the present leader confirms it before it is installed.
Each side queues at most four chunks for its disk, and a receiver backs off from a snapshot that does not fit (`snapshotroom.go`). [bugs.md](bugs.md) says why.

**Snapshots were paced for a while,** since their senders are already doing the missing node's work. A node had one rate for all that it sent.
Every 100 ms it fell by 30% if commits took over 1.4 times their usual latency plus 1 ms, and otherwise rose by 10% if a chunk had to wait. It never fell below 24 MiB/s. [That was removed](#why-snapshots-are-not-paced).

**A leader slows down** to three quarters of a follower's rate only if that follower would never catch up, and manages at least half of the demand. It is a rate, so no commit waits for that follower.

## Before and after

20 MiB/s of writes, and an outage of 8 s. Latencies are p99 of a commit, before the return and during the catch-up.

| Case | | Catch-up | File copy of the state | Before | During |
|---|---|---|---|---|---|
| Old disk, 400 MiB, connections of 40 MiB/s | old | 51.9 s | 13.7 s | 25 ms | 10,453 ms |
| | new | 6.5 s | 11.0 s | 26 ms | 34 ms |
| Empty disk, the same | old | 9.3 s | 10.7 s | 52 ms | 45 ms |
| | new | 8.4 s | 10.7 s | 19 ms | 34 ms |
| Empty disk, 600 MiB, no limit, files in memory | old | 11.3 s | 1.3 s | 24 ms | 324 ms |
| | new | 4.4 s | 1.2 s | 13 ms | 38 ms |

With a limited network, two senders beat one copy. **On loopback the catch-up is at about 30% of a plain copy,** and p99 rose three to fivefold, on a real disk too.
There the limit is CPU: reading a shard through Pebble took 3.7 ms a MiB, most of it to put blocks in the cache, and writing it 1.4 ms. Sending Pebble's files as they are would avoid both, but blob files mix shards and cannot be ingested.

## On separate machines

These are single runs of `catch-up.json` on [virtual machines](heavy-writes-on-machines.md), with three nodes in `eu-west`. One is killed for 2 minutes, and another is wiped 2 minutes after the first returns.
The last four rows ran at scale 0.75, for about 5 GB of state on each node, with the rates lowered:

    jq '.phases[0] += {rates: {call: 27000, get_or_create: 1350, destroy: 68}, cold_share: {call: 0.0296}}' workloads/catch-up.json > catch-up-16k.json

| Build | Load on `eu-west` | Ready after the kill, and after the wipe | Failed |
|---|---|---|---|
| No pacing | 22,000 a second, near saturation | 88 s, 102 s | 32,000 refusals |
| A floor of 8 MiB/s | On slower machines | The wipe came before the first was ready | 305,000 |
| `2e57355`: a floor of 24 MiB/s | 16,000 | 48 s, 57 s | none |
| `c106862` | 16,000, on other machines of 4 cores | 204 s, over 147 s | 369,539, of which 94,772 were not refusals |
| `2ceda6e`: snapshots take turns | The same, on the same machines | 97 s, 139 s | 372,197, all refusals |
| `c106862` | 16,000, on 2 cores that carried 10,500 | over 270 s, over 147 s | 2.9 million |
| `2ceda6e` | 16,000, on 2 cores that carried 14,600 | 75 s, over 148 s | 3.8 million |

No run had a violation, though the last two left 12 and 4,268 reads of the sweep [unanswered](heavy-writes-on-machines.md#too-many-wakes-timed-out-instead-of-being-refused). In the last five, no shard needed a second snapshot, and no node exceeded 3.0 GiB.

**On `2e57355` the target was nearly met.** The node received about 100 MB/s, against 157 for a plain copy. The p99 of local calls was 59 ms before, 99 while the node was down, and 123 and 128 during the catch-ups: 2.1 to 2.2 times, where the target is 2.

**On the later machines it was missed widely.** Three nodes were about 60% busy, at a p99 of 80 ms. Two carried the load with no failure, but at up to 75% busy and a p99 of 277 to 1,081 ms, so even snapshots at the floor caused refusals.
We did not measure those machines' capacity, or run `2e57355` on them, but on one machine [the two builds behave alike](#why-snapshots-are-not-paced). The first catch-ups of the two builds differed twofold for a reason that the change does not explain, since each sender had only one snapshot then.

**A slow catch-up became an outage.** When the wipe came first, a shard whose snapshot had not arrived had one copy, and could not commit. Its snapshot was still paced, and the sender served its shards in a fixed order,
so snapshots of healthy shards took nearly the whole rate. One shard was down for 86 s, and on 2 cores four were down for 2 to 3 minutes. `2ceda6e` fixed both causes, and both have since gone with the pacing.
No later run has overlapped the faults.

A low floor lost because the load is too much only while a node is missing.

## Why snapshots are not paced

**The 372,000 refusals came from a lack of CPU, and pacing prolonged it.** While one node was down, the other two machines were 75 to 80% busy. While they sent snapshots they were 80 to 86% busy, about half of it in the kernel, where their tunnels run.
Commits were always slower than usual, so the rate stayed near its floor: a shard took 10 to 25 s. The receiver's machine was more than half idle, and led nothing until its last shard arrived.
So two nodes refused 5 to 20% of the calls for minutes, to protect a latency that was already lost.

**It was not a regression, as far as one machine can show.** Between `2e57355` and `c106862` the store did not change, nor did the shares of memory at a budget of 4 GiB. The transport and admission did.
We pinned each node of `eu-west` to a core of its own, and wiped one that held about 1.2 GB. Each pair of rows ran at the same time, once, at load averages of 25 to 100 from other cores.

    jq '.population=300000 | .awake=10000 | .faults=[{at_s: 15, for_s: 1, do: "wipe", on: "server", in: ["eu-west"]}] | .phases=[
      (.phases[0] + {duration_s: 5, rates: {call: 7000}, weights: [1,1,96,1,1], cold_share: {call: 0.15}}),
      {name: "before", duration_s: 10}, {name: "refilling", duration_s: 35}]' workloads/catch-up.json   # cold shares of 0.09 and 0.045 at the higher rates

| Calls a second | Build | Ready after | p99 before, ms | p99 in the worst 5 s | p99 of the whole run | Refused |
|---|---|---|---|---|---|---|
| 7,000 | `2e57355` | 15.1 s | 24 | 115 | 115 | 0 |
| | `c106862` | 15.5 s | 26 | 99 | 95 | 0 |
| 7,000 | Paced | 17.9 s | 15 | 86 | 72 | 0 |
| | **Not paced** | 7.0 s | 47 | 145 | 80 | 0 |
| 10,000 | Paced | 14.7 s | 38 | 111 | 97 | 0 |
| | **Not paced** | 7.5 s | 39 | 188 | 109 | 0 |
| 16,000 | Paced | 17.6 s | 92 | 2,048 | | 16,879 |
| | **Not paced** | 8.2 s | 82 | 1,169 | | 8,533 |

Pacing lowered the worst p99 by 40% when there was CPU to spare, but did not keep it within twice the usual. It doubled the time for which shards had two copies, and near saturation it doubled the refusals.
It had also caused an outage, and needed two more rules to prevent that. So it was deleted. The window of chunks still keeps a snapshot from filling a slow link.

**On separate machines,** `4b6d87f` then ran `catch-up-16k.json` once, without pacing, on nodes of 4 cores that held about 7 GB each. Nothing failed.
The nodes were ready in 57 and 53 s, with one snapshot for each shard. Their machines received 152 and 162 MB/s, live writes included, against 222 for a plain copy.
The median of each second's p99 in `eu-west` was about 50 ms before the faults, 109 to 121 during the first catch-up, and 78 to 148 during the second. That is up to three times, where the target is two.

## Wrong guesses

- The first window of chunks shrank whenever one chunk was late. On a busy machine it kept falling to its minimum. It now looks at the fastest chunk of a round.
- A whole window of appends went as one packet. Two leaders then took turns on their link, which carried 4.6 of its 10 MiB/s. With packets of 128 KiB it carries 9.9. The simulator does not show this.
  Deriving the packets' size from the window made them 1 KiB in the simulator, whose network reorders packets as TCP does not, and a follower then spent its time rejecting appends.
- With the links full, a learner stayed 90 MiB behind for good: it lost no ground, so nothing slowed its leader. A learner that gains none for 10 s now does, and that one caught up in 53 s.
- The first throttle sampled the lag once a period, and slowed down for a follower that stalled for 300 ms. It now uses the period's least lag.
- After an election nothing commits until a follower has the leader's whole log, which on a full link took 8 s. So Raft is given at most 4 MiB for each shard.

## Not done

- A snapshot's tables hold their values inline, so the first compaction into them rewrites those values once.
- A transfer does not resume after its sender or receiver restarts.
