# Fewer round trips, packets and bytes between nodes and hosts
<!-- topic: Speed -->

At [full size](full-size.md) a host gets about 100 calls a second, so nothing batches: each frame between a node and a host is a packet, a system call and
a wake-up on both sides. A round trip there took 2 to 4 ms, and 8 to 14 at p99. The rules that came of this page are in [the protocol](../docs/host-protocol.md).

| Counted from the protocol | Round trips before the caller is answered | Frames | Packets of their own |
|---|---|---|---|
| A read | 1, as before | 2 | 2 |
| A write | 2, now 1 | 4, now 3 | 4, now 2 |
| A wake adds | 1, now 0 | 3, now 1 | 2, now 0 |
| Heartbeats, for each node and second | | 2, and 2 for each shard led | 4 or more, now almost none on a busy host |

## The reply rides with the Save

**This has since been removed,** so a write again takes two round trips: [why](bugs/unwitnessed-rollback.md).

The leader sends a write's reply to the gateway when the `Save` commits. It needs no lease: the home took the `Save` from the current generation after the
handler had run, and the commit shows that the leader still led. A rider points into its receipt, so the reply's bytes travel once.

- **Repeats.** A `Save` has the same riders each time it is sent, to whichever leader. A gateway ignores a second copy of a reply.
  Attempts that join later are answered by the host, under its lease.
- **Reads and errors do not ride.** A rider's attempt can get two answers: the host's `stale_route`, if its generation ends before `Saved` arrives, and the home's reply.
  For a write the error says "maybe", so the retry is pinned. For a read it would say "no", and the retry could write to the key's next actor while the old answer went out.
- **One replica.** There a write may be acknowledged only once a host has seen its beat. The leader and the gateway share the disk that is in doubt, so we found no equivalent.
  Such a leader leaves the reply to the host, and gains nothing.

The simulator used to check a result as it left the host. A rider may leave a frozen leader long after its generation has ended, which is no different from a slow wire.
So it now also checks that every receipt first commits while its generation is current, and that a leader sends no reply before that commit.

## Saved waits for company

This was undone, since it kept a host from witnessing a write for 200 ms: see [the bug](bugs/spliced-state.md).

Nobody waits for most `Saved`s now. One that is *lazy* is queued without waking the connection, and leaves with the next frame, or within 200 ms.
The next call to the same actor usually comes by the same connection, and so behind it. If it arrives first, the host sends a `Nudge`. That costs the call up to one
round trip, which is what the write before it saved. An actor that was called in the last 100 ms is not lazy at all, so hot actors pay nothing.

Rejected on paper: several `Save`s in flight, with reads answered through the leader. No call would wait for `Saved`, but every SDK would have to order and repeat a window of them.

## State comes with the wake

The order `WAKE` is gone: the home sends the first page of `State` when the placement commits, just ahead of the gateway's call. For an actor that has never had a generation it reads nothing.
A page that nobody asked for needed two new rules. It names its session, and counts in no other. And an `EVICT` is remembered even for an unknown generation.
The old argument then holds: in its term, every page is sent before its generation's `EVICT`, and a host remembers that for longer than a frame lives. A deposed leader's late page has a lower term.

The page is read after the commit, not during it. Only then are the last generation's writes sure to be readable, and an earlier read on the same thread would delay the proposal by as much as it saved.

A cold write still waits for two commits. Running before the placement commits would let two hosts hold one generation after an election, and it is a fencing token.
The safe way that we see is to commit an actor's next placement as it falls asleep. That gives up choosing by load, and makes every destroy of a sleeping actor ask a host. It was not built.

## Heartbeats

A busy host's heartbeat is lazy, and so are the leases that answer it, which also puts one node's shards in one packet. Both are prompt unless every lease has 1.8 s left.
A lease is as long as before, and timed as before. What it costs is margin: at its lowest a healthy lease had 2.25 s left, and now may have 1.85.
The methods go once on each connection, and a host that did nothing for half a second ticks twice a second, not ten times.

An idle host's profile was thread wake-ups and little else. It is only a quarter or so cheaper, since it still sends each node two packets a second, and gets two.
Going lower needs rarer heartbeats, and rarer pings, on which the bound of a frame's age rests. Postponing the ping's timer at each heartbeat showed no clear gain (764 and 779 µs, against 745 and 929), and was taken out.

## Figures

On a 32-core machine that was badly overloaded, old and new in alternation. Waits were noise, and stalls batched some packets in both. The cluster was `berth dev`, with its hosts replaced
by one `berth host --count N` in each datacenter. Packets are the hosts' `data_segs` in `ss -ti`.

| | Before | After |
|---|---|---|
| `peak.json` at scale 0.02 with a smaller population, N = 12, so 100 calls/s a host | | |
| Packets for each call, from hosts | 1.01, 1.15 | 0.75, 0.89 |
| and to them | 1.14, 1.24 | 0.85, 0.97 |
| Hosts' CPU for each call, µs | 93, 102 | 76, 76 |
| Nodes', µs | 322, 372 | 287, 306 |
| Idle, N = 100, three nodes | | |
| A host's packets a second, both ways | 13.8, 13.6 | 12.0, 11.9 |
| A host's CPU, µs a second | 1,073, 1,043 | 745, 929 |

## What an awake actor costs

We had believed 373 bytes, from a host's core with one small key and no receipts. `go run ./experiments/awake` gives the pure cores the peak's traffic, and found eight times that.

| Live bytes beyond the state | Before | After |
|---|---|---|
| The host | 1,884 | 843 |
| The home's leader: placements and cached bindings | 350 | 350 |
| Leaders abroad: cached bindings | 595 | 595 |
| Gateways' routes, everywhere | 330 | 330 |
| In all | 3,161 | 2,119 |

With bindings cached in their encoded form, a change made beside this one, the total is 1,731. That meets 2 KB, and is far from the aim of 500 bytes.

Most of the gain is receipts. A host kept 30 s of replies, or 10 minutes, in case a call was repeated. Now it keeps 32 bytes with no pointer: a digest of the key, the slot and the expiry.
A repeat asks the home for the slot, which costs it a round trip and needs a leader. A few receipts need neither an index nor a timer.
That also settled how to bound them: by number, since their size no longer depends on the replies. Past the bound a write fails as `overloaded`, and no receipt is ever dropped early.
Handlers that run on past their deadline are bounded too.

Packing an actor's state into one block was weighed and not built. Marking was 4% of a host's profile, and each write would copy the block.
