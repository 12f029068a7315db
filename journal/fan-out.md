# Fan-out
<!-- topic: Speed -->

## The problem

One board with 50,000 sockets on three nodes managed six posts a second. At twenty, a delivery took 11 to 13 s at p99, leaders lost their shards with no fault, and calls to other shards failed.
Even two posts a second cost every neighbour 100 ms, with cores idle.

Each socket had a goroutine that wrote one message with one system call. So a post made 17,000 goroutines runnable on each node, and the loop that runs Raft and leases took its turn behind them.
The gateway also visited every socket for every post, under its shard's lock and on the thread that reads the link.

**The limit.** On these virtual machines a write to a loopback socket takes about 10 µs, whether it has one small frame or sixteen. A million deliveries a second, one to a write, would need ten cores.
So the only way up is fewer writes, and the least latency is one pass over the sockets: 50,000 × 10 µs, over the cores that write.

## The options

| | Verdict |
|---|---|
| Keep the goroutines, and join each one's queued messages | Tried first: 354,000 a second in place of 290,000, and still elections. The flood of goroutines does the harm. |
| A few writers, and each socket keeps its own queue | Not built. The link's thread would still do 17,000 appends for each post, and a burst of posts would stop it as before. |
| **A log for each actor's sockets, a position for each, and a few writers** | Built. |
| An event library, such as nbio or gnet | Not built. Each takes over the whole connection, beneath our meter and arrival times, and needs its own fork of TLS or has none. |
| Writers that never block, with a buffer beneath TLS for what the kernel refuses | Not built. It needs a second path for full sockets, and memory that no bound counts. |
| **Writers that block as usual, but first hand their place to a new goroutine** | Built. There is one path, and TLS knows nothing of it. |
| Writers on threads of low priority | Not built. Such a thread can be put aside while it holds a lock, or while the collector waits for it. |

## How it works

- **The gateway** keeps each party's sockets in two groups (`gateway/sockets/audience.go`). Subscribers need only each next broadcast, and cost it nothing.
  A socket that needs anything else is taken out, and returns at the next broadcast: a message of its own, an exception, a large message, a late start. The old rules of P8 apply to it unchanged.
- **An audience** frames a broadcast once (`node/httpapi/audience.go`). Its subscribers are in a list by position, so the first is the furthest behind and says where the log begins.
  A writer gives it all that it lacks, as a slice of the log, and puts it last. There is no pass with a beginning and an end, so a post waits for one round at most.
- **The log needs no accounting.** A socket is given its slice even if its client is not reading, and the bounds of its own queue apply. Past 64 KiB the gateway's thread hands the log out itself.
- **Ephemeral messages** cannot be cut out of a slice, so a second log has the rest. A socket that is behind takes from that.
- **Writers** are half as many as the cores, and audiences take turns of 16 sockets (`node/httpapi/writers.go`). The connection beneath TLS says when any write is about to wait.
  That may be a pong, or TLS's own answer to a new key, behind whose lock the writer would wait as long.

Messages of over 16 KiB are not shared, since clients that take heartbeats get them in other frames. The same writers send them, and copying them costs far more than queueing them.

## The results

`go run ./experiments/fanout` has 50,000 sockets on three nodes, and posts 100 bytes twenty times a second. These are single runs of 5 s, on four cores that also ran the listeners, of a machine whose other cores were full.

| | Deliveries a second | p50, p99 in ms | Nodes' CPU for one, µs | Other shards' calls, p99 |
|---|---|---|---|---|
| Before, by an earlier program | 163,000 | 6,492; 13,496 | 18.7 | 1,656, and a fifth of the next ones failed |
| Shared frames and writers | all | 237; 561 | 2.8 | 28 |
| And [no reader for an idle socket](idle-sockets.md) | all | 177; 412 | 3.2 | 24 |
| The same under TLS | all | 408; 803 | 3.2 | 22 |

None of the last three had an election. The log and the writers were not measured apart.

On a machine of 32 cores that ran nothing else but an alarms benchmark on other cores, the old and new builds took turns, three times each. Its cores waited for their host for up to 6% of the time.

| Three runs | Deliveries a second | Their p99, ms | Other shards' calls, p99 | Elections |
|---|---|---|---|---|
| Before: 50,000 sockets and 20 posts a second, on six cores | Not finished when stopped | | 6,554; 7,176; 8,847 | 38; 62; 57 |
| Now | all | **261; 249; 291** | **21; 19; 21** | 0 |
| 100,000 sockets under TLS on six nodes and 32 cores, 50 posts a second | all: 5 million | 379; 449; 561 | 20; 27; 33 | 0 |
| The same, 200 posts a second | all: 20 million | 664; 872; 1,262 | 17; 19; 36 | 0 |

Counted until the last had arrived, the last two rows are 4.7 to 4.8 and 18.5 to 18.8 million a second, over 6 s of posts. On six cores the limit is 50,000 writes of 10 µs, or 83 ms if listeners cost nothing, and the median is 110.

Other traffic, in single runs on the four shared cores:

| | Before | Now |
|---|---|---|
| 4,000 rooms of five and 8,000 posts a second: a delivery's p99, ms; CPU for one, µs | 123; 63 | 106; 62 |
| The same with 2,000 posts a second | 15; 186 | 18; 171 |
| 10,000 sockets and 20 posts a second of 20 KB, which is too much: deliveries a second; other shards' p99 | 49,000; 1,253 | 87,000; 17 |
| 30,000 sockets, 20 posts a second and 6 ms between processes: a delivery's p99; other shards', which was 35 with no sockets | Not run | 305; 63 |

## What we got wrong

- The first lock between our frames and the library's pongs was a mutex. A wait for one stops the tests' simulated clock, and a test hung.
- At first a writer gathered more messages after it had checked that the client's token still held. A node that froze just then would have sent what came after a revocation.
- With 5,000 posts a second to 30,000 sockets, the benchmark once reported 0.04% of the deliveries missing, with no gap and no close. It had stopped waiting after one quiet second, while the kernel was dropping packets for lack of memory.
  Once it waited, all 600 million came, the last after 44 s.

## What stands in the way

- Four fifths of a node's time is the system call, which on loopback includes the receiver's side of TCP. Only `io_uring` or more nodes would shorten a round.
- In that run of over ten times too much, the machine's memory for TCP ran out, and there were two elections. [Each socket now keeps about 48 KB there](bugs/sockets-fill-kernel-memory.md).
- Writers use their half of the cores whenever posts come faster than a round. That buys latency, and no more deliveries.
- A host keeps an entry for each socket, and an actor's sockets at one node are at most 65,536.
