# Charging for bytes and CPU time before parsing
<!-- topic: Exposing it, and operating it -->

A security review found that access control held and availability did not. A caller with no token could delay a tenant's writes by seconds, and a token for one key could make a node hold gigabytes.
Each limit that we had applied only after the work was done: a request was refused once it had been read, and a frame was weighed once it had been decoded.

`go run ./experiments/attacks` has the review's attacks and our own. [The limits](../docs/operations/limits.md#what-a-node-reads) describe the result.

## The rule

Every connection belongs to somebody who pays for what it makes the node do, before the node does it. Until it shows a token that is its source address, and afterwards its namespace. A connection that cannot pay is not read, so TCP holds back its sender.
An ordinary call of up to 32 KiB pays nothing, and takes no lock that other connections share.

This replaced the count of fields in frames of over 2 MiB, the leader's own estimate of a Save's memory, the lobby's second of grace, and a lobby for each listener.

## What it changed

The node has two cores, and the attacker has the victim's address. Attacks lasted 6 s before (`282ff26`) and 10 s after. Each figure is from one run.

**The machine had 32 cores and a load average of 170 to 470, so the latencies are only a guide.** With no attack at all, the victim's p99 was 16 to 240 ms, so these runs cannot show whether the target of 25 ms is met. [Later runs on a quiet machine](attacks-measured.md) do.
The load also kept the old node from getting both of its cores. Alone, the node uses about 0.16 cores and 45 MiB.

| Attack | Cores, before | after | Peak MiB, before | after | Victim's p50 in ms, before | after |
|---|---|---|---|---|---|---|
| `healthz` | 1.25 | 0.55 | 72 | 67 | 1,257 | 10 |
| `bad-signatures` | 1.04 | 0.51 | 66 | 71 | 2,865 | 12 |
| `silent` | 0.39 | 0.73 | 103 | 180 | 4 | 10 |
| `greetings` | 1.70 | 0.73 | 897 | 56 | 652 | 10 |
| `handshakes` | 1.24 | 0.82 | 65 | 58 | 58 | 8 |
| `big-headers` | 1.61 | 0.69 | 295 | 124 | 3,407 | 7 |
| `slow-headers` | 1.69 | 0.75 | 1,918 | 253 | 1,356 | 6 |
| `half-messages` | 1.06 | 0.48 | 4,258 | 374 | 138 | 8 |
| `half-bodies` | 1.04 | 0.37 | 3,989 | 674 | 160 | 12 |
| `half-frames` | 1.12 | 0.67 | 2,345 | 379 | 3,212 | 73 |
| `empty-entries` | 1.76 | 0.84 | 1,675 | 102 | 78 | 15 |
| `empty-strings` | 1.85 | 0.70 | 383 | 95 | 55 | 20 |
| `unknown-fields` | 1.21 | 0.71 | 86 | 68 | 6 | 8 |
| `host-entries` | 1.91 | 0.40 | 1,598 | 148 | 101 | 6 |
| `pings` | 1.62 | 0.37 | 66 | 54 | 87 | 4 |
| `forbidden` | 1.35 | 0.63 | 70 | 67 | 2,036 | 5 |
| `many-tokens` | 1.29 | 0.87 | 84 | 81 | 20 | 6 |
| `refreshes` | 1.93 | 0.53 | 85 | 66 | 158 | 6 |

The run of `unknown-fields` before the change called a fast handler, so nothing piled up, and it did not reproduce the review's 1.8 GiB. The attack now calls a slow one.
`half-frames` is the worst that is left: its connections are closed after 4 s and come back, so it keeps both budgets spent. Its p50 ranged from 23 to 203 ms over five runs.
In one of the four runs of `half-bodies`, at a load of 470, 44 of the victim's writes were refused because the shard was behind with its writes. None failed in any other run.

Scanning a frame before it is decoded takes 56 to 97 ns (`BenchmarkMeasure`), and the node spends about 36 µs on a write in the attack `writes`. So a write costs the node about half a percent more. In a profile of that attack, the scan had 4 of 334 samples.

## Choices

**Fixed prices, and not measured time.** Go cannot tell a goroutine's CPU time, and elapsed time on a busy machine is mostly waiting for a core. A measurement also comes after the work. A price can be paid first, and is the same in a test.
A wrong price shows in the benchmark: we first priced an empty WebSocket fragment like any other parsed byte, and let 64 KiB of them through at a time. The victim's p50 was 111 ms. At ten times the price and 4 KiB at a time it was 5 ms.

**Honest handshakes pay too.** We thought of refunding a handshake once its token proves good. But any user of a web page has a good token, and could then shake hands without limit. The cost is that a crowd of honest clients connects at about 300 a second for each core.

**The order of newcomers.** Behind a load balancer an attacker and an honest caller have one address, so the order within an address matters. We tried three, and counted the honest newcomers that failed.

| Order | 200 callers that only shake hands | 3,000 connections that hold headers |
|---|---|---|
| Oldest first | 0 of 32 | 15 of 33, with a p50 of 1,035 ms |
| Newest first | 5 of 62 | 3 of 63, with a p50 of 52 ms |
| **Oldest first, until the queue is 600 ms long** | 0 of 52 | 5 of 52, with a p50 of 17 ms |

We expected newest first to win everywhere. But a caller that is overtaken once stays buried for as long as the flood lasts. No order can serve everyone when one address asks for more than the budget. When the attacker had an address of its own, no newcomer failed.

**A full lobby never makes a newcomer wait.** The old one did, in the kernel's queue, where nothing can be shared by address. Now it closes a connection of the largest source at once. An attacker that reconnects as fast as it is closed still fills the kernel's queue:
with 6,000 silent connections against a lobby of 5,000, newcomers waited about 230 ms, where they had waited 1.4 s.

**Reserve all at once, and wait.** Growing a reservation with the buffer would count less, but readers that each hold half of what they need can wait for each other for ever, and closing one would punish an honest burst.
A frame and most bodies announce their length. A WebSocket message does not, so one of over 32 KiB counts as 1 MiB until it is whole.

**Unknown fields are dropped, and not refused,** since a later SDK may send them. The generated parser always keeps them, so a frame in which the scan finds one goes to the slower reflective parser, which can discard them.

## Not solved

- A connection's own buffers are bounded only by the number of connections. That is bounded for each subject, but a namespace may by default have far more than fit in 1 GiB.
- Small, well-formed frames are free. Calls meet the gateway's limits, but a flood of a host's replies to nothing, or of a stream's acknowledgements, is only as slow as the node's reading.
