# Where four cores go in the audit with TypeScript

<!-- topic: Speed -->

**The problem.** On four cores, [12 of 28 runs of the audit](audit-checks-that-can-fail.md) with TypeScript broke promises of progress, against 2 of 55 in Go. Does the SDK waste the CPU?

**It had two bugs, and most of these runs still fail without them.** One was [a storm of dials in an outage](bugs/every-retry-dials-a-dead-node.md), and the other [awaited statements that failed each other](bugs/awaited-statements-fail-each-other.md).

## The profile

These are CPU seconds over one run at `1f54605a`, from `/proc`. Four cores give about 320 while `failover`'s load lasts. The machine's other cores were busy.

| | `failover 1`, Go | `failover 1`, TypeScript | `lazysqlawaited 2`, TypeScript |
|---|---|---|---|
| 15 nodes | 168 | 154 | 88 |
| The audit and `berth dev` | 32 | 27 | 18 |
| 15 hosts: main threads | 26, with the next row | 67 | 54 |
| Their other threads | | 24 | 49 |
| 5 processes of clients | 10 | 63 | 62 |

So the nodes and the audit take over half of the cores in either language, and Node.js takes 4.3 times what Go does. The cores are full before any fault, and a backlog has nothing to drain it.
`perf record`, with `--perf-basic-prof-only-functions` and `--interpreted-frames-native-stack`, divides that further.

- **Hosts never get warm.** Each runs about 2,000 handlers in its life. V8's optimizing compiler takes 22% of their time. On the main thread, writes to sockets and the audit's own handler take 5% each, and no other function 2% by itself.
- **Starts are dear.** With a power cut, loading modules is a quarter of the main threads' time. The threads for pages and for SQLite, which must also start, take 22% of the hosts' time.
- **Most of the clients' time is not the SDK's.** The audit makes a third of their requests with Node.js's `fetch`, which takes 29% of their main threads. Its own HTTP/2 server is in the stack for 27%.
- We saw no hot path for callers who had gone. A host drops a queued call when its time is up.

## The runs

The audit, the nodes and the seeds were the same in all. Only the SDK changed. A star marks a run under `perf`.

| Line and seed | Before, `1f54605a` | Part of the fix for SQL, `5a5e9320` | Both fixes, `2fc06642` |
|---|---|---|---|
| `lazysqlawaited 1`, 1196931961 | E4, R8, W1 | E4, W3; E4* | R8, W1, W3 |
| `lazysqlawaited 2`, 1196931962 | E4, R3; E4, R3, R9* | R3 | R3 |
| `failover 1`, 1285202521 | F6; E3, F6* | C1, E3, F6 | E3, F6 |
| `lazy 2`, 1196931962 | not run | not run | Pass, with two stalls of the audit; R3* |

Both breaches of W1 were of a socket to one of the busiest actors. It got a message through only every 4 to 25 s, while that actor ran hundreds of other handlers. None was lost or out of order. We did not find out why it waited so long.

## What is left

| Option | Gain | Why it is not built |
|---|---|---|
| Ship the SDK as one file | Its import takes 250 ms of CPU. As one file it takes 150 to 210, and with its dependencies inside, 90. | OpenTelemetry's API must stay the program's own copy, and the SDK's entry points must share their modules. It would save at most 2.4 s for 15 hosts. |
| Share a back-off among requests that a starting node refuses | During a restart the clients take 1.5 cores, and `fetch` nearly half of their main threads. | Such a refusal is of one shard, and the HTTP client does not know a key's shard. |
| Send SQLite's thread the first pages with the statement | One of 3.7 round trips between threads. A statement's median was 72 ms on these cores. | Not tried. |
