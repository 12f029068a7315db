# Taking actors from a silent host
<!-- topic: Speed -->

A killed or frozen host cost its actors' callers 3 to 4 s, and up to 6 s if their shard changed its leader meanwhile. The target is 1.5 s.
One timeout did two jobs: after 3 s without a heartbeat a host could no longer run anything, and it also lost all its actors.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Trust a closed connection | It does not prove that the process is dead, and a frozen one closes nothing. |
| One timeout of 1.2 s | Heartbeats are 500 ms apart, so a pause of 0.8 s could cost a host all its actors. |
| The same, with a heartbeat every 100 ms | Five times the frames: 96,000 `Lease`s a second for 600 hosts and 16 shards, beside 60,000 calls. |
| No lease for an idle host | The transport pings every 700 ms anyway, so it saves little, and the first call after a rest waits a round trip. |
| **A lease of 1.2 s within a session of 3 s** | |

Heartbeats already went once to each node, and already shared packets with other frames. They are unchanged.

## The design

- **Two conditions make a host silent.** Its lease has run out, which is what safety needs. And some work has gone unanswered for as long as a lease, or a gateway has no connection to it.
  The second counts from the call and not from the last heartbeat. So a pause of under 1.2 s costs nothing, wherever it falls.
- **Only actors that are needed are revoked,** and only if another host could run them.
- **A host that returns must stop those generations before it gets a lease.** `EVICT`, `STOP` and `Stopped` already did that, so the SDKs have no new rule.
- **The list of revoked generations is not saved.** The session's record is deleted until the host has confirmed them. A new leader therefore takes that host for dead, which is safe.
- **An actor on trial is not revoked.** Otherwise a handler that blocks for 2 s would be moved from host to host and never finish, and one that kills hosts would never be quarantined.
- **A host chooses its lease,** from 1.2 to 3 s. One that asks for none gets 3 s. A leader that ignored the request would be unsafe, but no release without it speaks protocol 5, so none can meet such a host or share a shard with such a node.
- **The horizon adapts.** A leader grants no lease past 1.3 s after its last commit, so its successor waits only that long. With commits of 0.8 s that would leave hosts without a lease most of the time.
  So a leader whose last commit is half a second old saves that it uses 3 s, and goes back after 4 s of prompt commits.

For a frozen node, followers now stand after 400 ms and 100 for each rank, not 700. A client gives up on a node after 350 ms of silence if another has taken one of its shards, and otherwise after 750 ms as before.

## Figures

All are from 16 cores that other work kept saturated, with a load average of 70 to 215. The two builds of each pair ran at the same time. None of them is at full size.
[One later run at scale 0.25](past-performance.md#latency-and-failover-on-one-machine) had a 32-core machine to itself, but lost a fifth of its CPU time to steal. Nothing failed, but **it missed every target**:
2.4 s for a killed host, 2.9 for a frozen one, 0.8 for a killed node and 1.0 for a frozen one.

    berth bench workloads/failover.json --scale 0.03                    # with a tenth of the population
    berth bench workloads/failover.json --scale 0.01 --hosts-per-dc 6   # the same, with 9 s between faults

| Slowest call, ms over its floor | 2 hosts, before | after | 6 hosts, before | after |
|---|---|---|---|---|
| A host is killed | 4,102; 3,672 | 1,874; 1,096 | 2,826 to 3,344 | 879, 972; 1,279, 1,607; 1,130, 847 |
| A host is frozen | 3,946 | 2,041 | 3,437; 4,202; 3,686 | 1,278; 2,167; 1,450 |
| A node is frozen | 1,046 | 724 | 944; 1,477; 1,264 | 764; 892; 902 |
| A node is killed | 349 | 331 | 371; 1,052; 470 | 261; 630; 607 |
| Two are | 731 | 900 | 610; 2,355; 820 | 882; 1,839; 643 |
| The median operation | 9 | 9 | 7; 37; 20 | 8; 40; 22 |

Nothing failed in those. A further pair, with 10 hosts in each datacenter, starved outright: the median was about 200 ms, and 2,918 operations failed before and 5,930 after, with no violation.
A short lease may well do worse there, since it needs a heartbeat to be answered within 0.7 s and not 2.5 s.

With one caller and two Node.js hosts, a kill cost 0.86 to 1.15 s (before: 2.84 to 3.24), and a freeze 1.23 to 1.28 s (2.96 to 3.10).
A kill just after all three nodes had restarted cost 0.88 to 1.23 s (2.86 to 5.47), in three tries each.

| For each host, a second | Before | After |
|---|---|---|
| Heartbeats and `Lease`s, by design, with 3 nodes and 12 shards | 6 and 24 | 6 and 24 |
| Packets out and in, idle | 5.8 and 5.9 | 5.9 and 6.0 |
| The same at about 100 calls a second | 85.9 and 90.8 | 85.6 and 90.6 |

## What a healthy process's pause costs

    berth bench workloads/pauses.json --scale 0.01

| Pause | Before | After |
|---|---|---|
| A host, 0.5 or 1 s | no actor | no actor |
| A host, 2 s | no actor, and callers wait 2 s | the actors that were called meanwhile wake elsewhere: 382 of about 2,000 with two hosts. The session is kept. |
| A Node.js handler blocks for 1 s | | 0 of the host's 11 actors, three times |
| It blocks for 2 s | | only its own actor, 1 of 11. The call ran again on the other host, and was answered after 1.3 s. |
| A node, 0.3 s | no election | no election |
| A node, 0.6 s | no election | one or two of its four shards change their leader, and come back. No host loses an actor. |
| A node, 1 s | four shards do | the same |

No run had a violation. A host whose handlers often block for over a second should ask for a longer lease.

## Overload

A review looked into the starved run above. It found no way to run two copies, but three ways in which the short timeouts added to an overload.

| What happened | Now |
|---|---|
| A lease runs from when it was asked for, and a heartbeat queues behind its namespace's Saves. With a delay of 0.7 s a host stalled between leases. With 1.2 s it never had one, and was never replaced either, since its heartbeats still came. | A host is *late* if its lease ran out between two heartbeats, or if its round trip and the wait in the leader's inbox exceed a third of a lease. For 10 s after that it gets leases of 3 s. |
| A host that kept pausing lost its busy actors each time. Each then cost a wake, a trial and a repeated call on another host. | The same rule: it loses them once, and then has the old timeout for as long as the pauses go on. |
| A starved leader was deposed after 400 ms, got its shard back 3 s later, and was deposed again. | For 10 s after it has found a leader silent, a follower waits for 700 ms as it used to. |

The longer lease needs no new argument. Every lease is still cut to the horizon, so it is granted only once the long horizon is durable, and that stays for 4 s after the last late heartbeat.
The price is that a host which dies within 10 s of being late costs its callers 3.2 s.

Each comparison ran at the same time on the same shared cores, with 30 hosts, 3,275 operations a second and no faults, at a load average of 40 to 120. Each is a single run, and no run had a violation.

| | Before | After |
|---|---|---|
| Two clusters on three cores: operations that failed, of about 164,000 | 36,160 | 31,528 |
| The same: leaders that lost their shard | 91 | 66 |
| Three clusters on six cores, with only the rule for hosts: operations that failed | 0 | 0 |

With four clusters on four cores, every build collapsed, whatever its timeouts. Two with elections after 400 ms lost a leader 305 and 427 times, and two with 700 ms did so 76 and 132 times.

## What we did not fix

- **Trials come on top.** Each actor that was owed an answer runs its next call in a [trial](poison.md), one at a time on each host, for up to 750 ms in all. That is the excess over 1.3 s above.
  It is large when few hosts share the load. Calls that were sent after the host must have stopped are now spared, which cut the suspects of a freeze from 1,082 to 341.
  Suspecting only the first few unanswered calls would remove most of the rest, but would let an actor kill a third host. We would next let a trial start once its frame is in the socket, without waiting for the echo.
- **A change of leader during the 1.3 s starts the wait again,** for 2.7 s at worst. If commits were slow in the last 4 s, the new leader waits for 3.2 s.
- **A killed node** is as it was: its closed connections already start the elections.
- **The aim of 0.5 s** needs a lease of about 0.4 s, and so more heartbeats.
