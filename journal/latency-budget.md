# Where a call's latency goes
<!-- topic: Speed -->

## The problem

At full size a create took seven times as long as a get-or-create, though it needs only about four times the trips. Creates set the p99 overhead.
We did not know how much of that was Berth's, and how much the machines'.

## The budget

`experiments/variants/latency-budget.patch` times each queue in each process, with the kernel's timestamp for a packet's arrival. It can also change settings every 5 s within one run, so that all settings meet the same noise.
It keeps a histogram for each stage. It does not follow single requests from one machine to the next, since those clocks differ by more than a hop takes.

    git checkout a1e20077 && git apply experiments/variants/latency-budget.patch && make build
    export KNOBS='BELL=0,INFLIGHT=2,STAGES=1;STAGES=1' KNOBLOG=$PWD/knobs.log
    jq '.population = 3000000 | .phases = [.phases[0]] + [range(24) | {name: "w\(.)", duration_s: 5}]' workloads/peak.json > windows.json
    bin/berth bench windows.json --scale 0.15 --json report.json
    python3 internal/knob/summary.py report.json "$KNOBS" knobs.log

These are with two batches in flight and no urgent frames, as in `282ff26`. The full-size run had 35 virtual machines, 3,000 hosts and the full rates, but 3 million actors.
The one machine was busy with other work. Times are in µs.

| Stage | Full size, p50 | p99 | One machine at 0.15, p50 | p99 |
|---|---|---|---|---|
| The client's frame waits to be written | 40 | 430 | 60 | 610 |
| A client's packet waits for the node's beat | 300 | 1,370 | 270 | 1,080 |
| The node's frame to a host waits for the end of the pass | 480 | 2,430 | 170 | 770 |
| It waits for the host's beat | 770 | 2,430 | 480 | 1,220 |
| The host's frame waits to be written | 150 | 770 | 30 | 270 |
| It waits for the node's beat | 860 | 3,440 | 540 | 1,220 |
| A Save waits in the leader's inbox | 210 | 1,720 | 80 | 610 |
| Its batch waits behind those in flight | 210 | **7,730** | 0 | 970 |
| A commit, from proposal to answer | 4,870 | 13,780 | 2,170 | 4,870 |
| ... a packet to another replica waits to be written (twice) | 110 | 970 | 30 | 380 |
| ... it waits for that node's beat (twice) | 680 | 2,170 | 430 | 1,080 |
| ... the follower's entries wait for the log | 240 | 2,170 | 140 | 1,530 |
| ... the sync | 240 | 2,170 | 540 | 2,170 |
| The reply to the client waits for the end of the pass | 430 | 1,930 | 150 | 770 |
| A packet from another datacenter waits for the beat | 680 | 2,170 | 610 | 1,370 |

The measured medians at full size were 3.3 ms for a get-or-create, 10.2 for an awake call and 21.5 for a create. Subtracting the stages leaves 2.3 to 2.8 ms for each round trip on the network.

- **A commit's "second round trip" is two beats and the log:** 2.1 ms of its 4.9.
- **A read spends 3.0 ms in Berth's queues, and a create about 9.** The rest, over half, is the network, whose tunnels run on the machines' own cores and slow down with every packet.
- **The longest tail of our own was the wait behind batches in flight.** Two were too few for a commit of 5 ms.

## What was tried

One run at full size, with four windows of 5 s for each setting. Each figure is the median of those four. The p99s of single windows differed by up to a factor of two, so only large differences count.

| Setting | Nodes' µs an operation | Awake call, p50 and p99, ms | Create, p50 and p99 |
|---|---|---|---|
| As before (stages timed) | 79 | 10.2, 46 | 21.5, 72 |
| Urgent frames | 81 | 9.7, 39 | 18.2, 61 |
| **Urgent frames, 4 batches in flight** | 84 | 10.0, **34** | 18.3, **49** |
| Urgent frames, 8 in flight (stages timed) | 88 | 10.8, 40 | 19.9, 63 |
| That, and a client writes at most once a millisecond | 84 | 10.5, 44 | 19.1, 63 |
| 8 in flight, and a beat of 500 µs | 92 | 9.1, 42 | 18.1, 66 |

All rows already had [reserved wakes](waking.md), so a call that wakes took only 0.4 ms longer than any other.

### Urgent frames

The beat saves much CPU, and costs half a millisecond at each hop. Most requests have four or six hops. A create has ten, and creates are rare. So only they skip the beat.

The difficulty is that a node which sleeps until its beat cannot see what is in a packet.

| Option | Verdict |
|---|---|
| Wake for every packet from a node | Not built. Each peer sends one or two in every beat, so it comes close to [having no beat](trade-offs.md). |
| TCP's urgent flag | Not built. A proxy between two nodes would drop that byte, and break TLS. |
| A UDP datagram | Not built. It needs another port, and anyone could send one. |
| Make every commit urgent, with a beat of 2 ms | On one machine it cost 11% more of the nodes' CPU, and an awake call's p50 rose from 3.1 to 3.7 ms. |
| **A ping on the bulk connection, which always wakes its reader** | Built (`node/urgent.go`). It needs no new connection or message, and nothing is lost with it but time. |

Claims and votes are urgent, and so are the appends and acknowledgements of a hurried batch. A node that sends over 2,000 urgent frames a second wakes nobody, so a flood of creates is batched as before.
On one machine a create's p50 fell from 9.5 to 6.2 ms in one run, and from 10.6 to 6.9 in another, with no change in CPU that we could see.

### A share of the hosts for each node

A host gets 100 calls a second. Spread over four connections, they come further apart than TCP's delayed acknowledgement waits, so two in five cost a packet more.
Now each node prefers its own share of the hosts, if there are at least eight for each node (`shard/home/choose.go: share`). Hosts still connect to every node, so failover and the protocol are unchanged.

| 300 hosts at 100 calls a second, on one machine; single runs | Before | First attempt | Now |
|---|---|---|---|
| Busy connections, of 900 | 900 | 743 | 300 |
| Bare acknowledgements from nodes to hosts, a second | 11,800 | 8,800 | 3,000 |
| All packets between them | 74,000 | 70,000 | 67,000 |
| CPU an operation, µs | 264 | 249 | 240 |

The first attempt compared estimated loads, which count a node's own placements and not the other nodes'. In a burst its own share always looked busiest, so actors were scattered. It now compares reported loads.
Reservations had the same flaw, and leaked a fifth of the actors in the run above.

### Not built

- **The follower sends the claim or vote onward.** It knows that an entry is committed only if the leader synced it first, which puts two syncs in a row. That would save two of a create's ten hops, and none of a call's, whose client is connected to the leader.
- **Carry a batch through all hops at once, every 2 ms.** On paper that nearly halves a write's latency on one machine, for the same number of packets. But at full size the replies of 150 hosts trickle in, and there is no batch to carry.
- **Direct I/O for the log,** measured again: 73 to 75 µs of CPU a sync against 86, and the same latency. That is 2% of a node.

## Stalls of a second

A gateway repeats an attempt after a second of silence, so we suspected a frame that Berth itself drops. `TestNoAttemptGoesUnansweredWithoutAFault` looks for that in the simulator, and found none in 7,300 seeds.
Such repeats are now counted as the event `repeated an unanswered attempt`. That leaves the machines, as [the bare echo](full-size.md#the-third-attempt) had suggested. We have not proved it for every stall.

## Wrong guesses

- **I expected fewer packets from clients to relieve the tunnels.** It added 0.3 ms to a get-or-create, and gained nothing that we could see.
- **I expected urgent frames to save 4.5 ms of a create everywhere.** At full size they save 3. The loop there is nearly always in a pass, so even an urgent packet waits 0.4 ms.

## Next

A pass takes 0.9 ms at full size, on one thread, and every frame that it makes waits for its end. Two loops for each node, each with its own shards and sockets, would halve both waits.
