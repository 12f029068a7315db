# Leases only where a host has actors
<!-- topic: Speed -->

## The problem

Every host has a session with every shard, and each shard answered each heartbeat with a lease. So nodes and hosts paid for shards times hosts, whatever the load.
We counted in a small copy of the layout at full size: two datacenters, each of four nodes and 200 hosts, on four cores of a shared machine.

| With nobody calling | 16 shards | 120 shards |
|---|---|---|
| Cores of nodes; of hosts | 0.52; 0.28 | 1.32; 0.51 |
| Packets a second from nodes to hosts | 3,257 | 3,230 |
| Kilobytes a second in those | 1,516 | 9,511 |
| Packets a second between nodes of one datacenter | 603 | 620 |

**Packets and syncs were not paid by the shard.** A node's leases to one host already shared a packet, as did all shards' Raft messages to one peer, and all shards share one log.
What grew was work: about 6 µs at the node and 3 at the host for each lease. Heartbeats were 45% of the nodes' extra profile, posting them to inboxes 7%, and the store's ticks and idle commits 23%.
At 8,000 operations a second, 16 shards had a median read of 7 ms. With 120 it was 174 ms, and 5% of calls failed.

## The options

| | For | Against |
|---|---|---|
| One lease for all the shards of a node | One frame | A lease is cut to its own shard's last commit, and carries that shard's session, quotas and failover lease. One stalled shard would stop all, or the frame would be a list again. Old hosts need the old frames too. |
| Rarer heartbeats | Simple | A dead host is found later. |
| Only cheaper leases | Old hosts gain too | Quotas were a third of the cost, and the rest was flat. It stays shards times hosts. |
| The node skips shards in which the host says that it is idle | No state in the node | A leader needs heartbeats that the host cannot know of: after a rejoin, to ask for a witness, or when it has declared the host dead. |
| **The leader lists the idle hosts, and the node holds their latest heartbeats** | Every such case needs no rule: the host is simply not on the list | State that the node and its leaders share |

A host says in which shards it has no actor. If the leader agrees, it lists the host (`shard/home/idle.go`, `shard/lead/idlehosts.go`). It reads the held heartbeat when it considers that host for an actor,
and every 3 s before it would declare it dead. To wake an actor there it answers that heartbeat, and the lease leaves in the packet with the state. So a wake takes no more round trips.
The list was at first one for each shard. Its look-ups were then 6% of an idle node's profile, so it is now one for the node, with a bit for each shard.
The host no longer ticks or locks its idle shards, but for once in 5 s.

That gains only as much as hosts are idle. [Shares by shard](shares-of-hosts.md) make them so: among 200 hosts and 120 shards, a host has actors in one or two.

## Why leases are as safe

A lease is safe if it ends before the home would take the host's actors, and before the horizon for which a successor waits.

1. A lease is still sent only by `Home.grant`, and only for the `asked_at` of a heartbeat that the node has read. A held heartbeat is one that has waited, as it may in any queue.
2. The host read its clock before the node read that heartbeat, at `heardAt`. Before any grant, `Home.heard` moves the session's `leaseEnd` and its expiry past `heardAt` plus the lease.
3. A heartbeat that is never answered grants nothing, so dropping all but the latest only shortens leases.
4. A host that says it is idle gives nothing up, and the home takes nothing on that word. A false word only costs that host its lease.
5. Rounding an idle session's expiry up makes it later, and never sooner.

**One thing did change.** A leader reads its clock once in a turn, after it has emptied its inbox, so every heartbeat had come before `Now`. A held one may come later, and much later if the leader is held up in that turn.
A lease that was cut to the horizon as of `Now` would then end beyond it. `grant` cuts it by the difference. This was found by writing the argument, and `TestALeaderThatIsHeldUpGrantsNothingForALaterHeartbeat` and a mutant hold it.

Hosts of 0.3.0 never say that they are idle, and are answered as before. Nodes of 0.3.0 ignore the word. In the simulator a fifth of the hosts play that release.

## What nearly broke

- Renewing a lease was what started the sweep of sleepers' receipts. A namespace whose actors all sleep is the very one that needs it, so the sweep now has a timer of its own.
- A call on a route that is out of date can reach a host that is idle, and only under a lease can that ask the home. It would have waited for the next heartbeat, so it now sends one.
- An idle session's timer fires every 3 s, where a live one's never does. With 200 hosts that would have woken each leader 70 times a second, so those timers fall on the leader's own ticks.
- TypeScript's timers count ticks, and ran only under a lease. After a month of idleness they would have had 26 million to catch up.

## Measurements

`experiments/shards/run` has two datacenters of four nodes and 200 hosts. Three clusters ran side by side on ten cores each of one machine, with the builds in turn, three times each.
The machine lost from 1% to 28% of its time to other guests, so only the figures of one run can be compared. "After" includes the [shares by shard](shares-of-hosts.md).

| Cores of nodes and hosts, in each run | 12 shards | 48 | 120 |
|---|---|---|---|
| Idle, before | 0.79, 0.64, 0.95 | 1.34, 1.03, 1.33 | 1.75, 1.58, 2.08 |
| Idle, after | 0.83, 0.92, 0.89 | 0.95, 1.06, 1.05 | 1.20, 1.29, 1.26 |
| 16,000 operations a second, before | 4.43, 6.32, 6.41 | +14%, +5%, +3% | +26%, +7%, +13% |
| The same, after | 5.89, 5.52, 6.45 | +4%, +5%, +2% | **+10%, +13%, +5%** |

**The aim of 5% for 120 shards is missed, and met for 48.** What 108 more shards cost when idle fell from about 1.0 core to 0.37, and hosts no longer pay for them: 1.53 to 1.62 cores under load at any count.
With 12 shards nothing was gained that these runs could show. In the one pair of runs that lost equally little time, a read with 120 shards took 4.0 ms and 19 at p99, where it had taken 5.9 and 31.
Segments between nodes and hosts fell by 14% when idle, and by about 2% under load in that pair: with no leader moving, the old shares were as good.

At full size, with 16 shards and 600 hosts in a datacenter, reading and answering heartbeats was 1% of the nodes' profile in one run. No profile of the build before was taken there.

## What stands in the way

The 0.37 core is about 1.7 ms a second for each shard of a datacenter, and is most of the gap under load. It is flat: Raft's ticks and heartbeats, four commits a second on three replicas, questions between the stores, and leases between datacenters.
Decoding each saved `Progress` for its lives was the one large part, at 9%, and is gone.

Silencing an idle Raft group was not built. Those commits prove the lead, on which hosts' leases, freshness leases and the dating of a loss all rest, so a quiet shard needs another proof of it first. And under load no shard is idle.
What remains then is that each shard batches less.

**So four shards a node stayed the default,** [until later](enough-shards.md). On separate machines, in one run each, 64 shards took 188 µs an operation and 16 took 181. But with 64 a slow node needed over 10 s to give up its 24 leaders, and a write's p99 was 2 s where it had been 0.17.
Leaders must move faster before a default of many shards is safe. A cluster that will grow should still be founded with more.
