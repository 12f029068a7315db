# The audit's TypeScript bridge answered late on a starved machine

**How it showed.** With four clusters on eight cores, every run with TypeScript under harsh faults broke E3 and E10, up to thousands of times, and no run with Go did. The same seeds passed on a quiet machine.
So it was the TypeScript hosts, the TypeScript client, or the *bridge*: the process of the audit that takes a request over HTTP and gives it to that client.

**Cause.** The bridge. It has one thread, which must do about 1.4 ms of work for each request, and the load does not wait for it. A busy one needs a tenth of a core.
A kernel shares a core among the threads that want it, and beside two clusters that thread got 4 to 6%. Its queue then grew for as long as the load lasted. The Go bridge has two threads, and never fell behind.

These are `chaos` and `mayhem` with TypeScript, side by side on four cores, with the seed 2520. The counts include those that fell in a stall of the whole machine.

| Bridge | Load average | E3 | E10 | Longest wait for the bridge | Longest turn of its loop |
|---|--:|--:|--:|--:|--:|
| As it was | 119 | 12,772 | 3,090 | 64 s | 21 s |
| Over one HTTP/2 connection | 153 | 15,892 | 681 | 30 s | 44 s |
| And at a higher priority | 141 | 172 | 0 | 2.1 s | 1.0 s |

The hosts and the SDK were the same in all three, and the hosts were as starved in the last. Each of its 172 late answers fell in a stall of the whole machine. Its runs still failed R8 and W1, since four cores cannot carry two clusters.

A profile of the bridges put 37% of their time in Node.js's own `fetch`, which a third of the requests use, and 23% in the SDK, with its WebSocket and protobuf libraries. The rest was the bridge's server, its own code, Node.js and the collector.

**A wrong guess.** Requests had waited three times as long for the bridge as its loop ever stood still. Node.js 20 accepts one connection in each turn of its loop: with turns of 50 ms, 200 new connections took 10.4 s.
Each request that the audit had in flight needed a connection, so we took that for the cause. It was only where the queue stood. With one connection for all, the same queue formed inside the loop, whose turns grew to 44 s.

**Fix.** The audit starts each TypeScript bridge with `nice -n -10`, and reaches it over HTTP/2. The priority was not tried by itself. No limit of any check changed.
Without the right to raise a priority the bridge runs as before, and a run's output says how long it waited for a core.
A priority counts only within one scheduling group, so other work on the machine can still starve it: at a load average of 349, one later run broke E3 227 times, and E10 never.

**What it means for users.** A Node.js process that is given more than it can do answers late, whatever timeout its client has, since the client's timers run on the same thread. The client that shares connections is several times cheaper than `fetch`.
