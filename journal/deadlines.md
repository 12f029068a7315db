# A request must not start after its deadline
<!-- topic: The protocol -->

## The problem

Each hop counted a timeout from when it read the request. The kernel goes on accepting connections and bytes for a frozen process, so a node that thawed ran requests whose callers had given up, retried elsewhere
and destroyed the actor. HTTP had no bound at all. Frames had one of 4 s for each connection, which is far above a timeout of 300 ms.

`TestAnAbandonedRequestNeverStarts` and the `abandon` story of `TestConformance` showed it on real processes, with timeouts of 300 ms:

| What was frozen | Took effect after its deadline, before | After |
|---|---|---|
| One node; HTTP calls and creates, then a destroy elsewhere | 38 of 48 destroyed keys came back | 0 |
| A datacenter's nodes for 1 s; calls by the Go client | 8 of 8 | 0 |
| The same; calls and destroys forwarded from another datacenter | 16 of 16 | 0 |
| A Go host and a TypeScript host for 1 s | 2 of 2 | 0 |

## Options

**Kernel receive timestamps** were the first guess, and are unsound. TCP merges queued segments and keeps the newest time. We sent a request, waited 1 s, sent something else, and read the request 0.2 s later:

| What followed the request | True age | `SO_TIMESTAMP` | `TCP_INFO`'s `last_data_recv` |
|---|---|---|---|
| A close | 1.2 s | 0.2 s | 1.2 s |
| More bytes, as a ping or TLS's closing alert would be | 1.2 s | 0.2 s | 0.2 s |

**The last echo** of a connection already bounds the age of its frames. But it can be over a second old on a healthy link, so it would refuse every short timeout. We did not build it.

**A stall detector in every process** covers the receiver's socket, but not a frame that waits in a frozen sender's queue, nor one that TCP retransmits after a short cut. It would also wake idle hosts. We use it only for HTTP, where the sender says nothing about its clock.

**Closing every connection after a stall** is simple, but a closed link starts elections, and a busy machine stalls often.

## What we chose

Between Berth's processes, a request carries a reading of its sender's clock, and the connection translates it. The pings already give the offset. Each ping's sample is too low by its own delay, so the highest recent one is used.
The latest would not do: after a freeze it is as old as the requests behind it. A sample that decayed at the 5% by which clocks may differ would forgive 200 ms of a 4 s freeze, so samples expire after 4 to 8 s instead.
The cost is one field and one type switch for each frame.

For HTTP, `internal/net/arrival` keeps the time at which each socket and the accept backlog were last seen empty, and a history of stalls. Bytes count from the first stall since then. It works below TLS, and uses only `read` and `poll`.
After a stall it polls every open connection once. Without that, the next request on each idle connection would be refused, however much later it came.
A write and a read over loopback took 4.0 to 4.8 µs, against 2.4 to 3.6 µs without it, on a busy machine. The Go client's calls do not go that way.

A request counts from its first byte, because a large body goes on arriving after the thaw even if its caller has closed the connection. So a slow upload now uses up its own timeout.

The simulator drops the clock reading from every frame, so that late requests still run there. No other promise may depend on deadlines.
