# What a call over HTTP costs
<!-- topic: Speed -->

The target was 0.6 of the servers' CPU time for a call over HTTP. **It was missed: the figure is 0.72 to 0.79** for read-only calls at saturation, and 0.91 for the mixed workload at a small scale.

Each comparison ran two clusters at the same moment on the same six cores, while the rest of the machine was heavily loaded. So the ratios mean more than the times.

    bin/rivals calls --binary BINARY --systems berth --actors 2000 --warm-up 1s --measure 6s --callers 512

## The profile before

A call took 115 µs in nodes and 20 in hosts, against 17 and 15 through the Go client. Of the nodes' time:

| | |
|---|---|
| `net/http`: parsing, writing headers, deadlines, contexts, and a goroutine that watches for a close | about 25% |
| Writing and reading the caller's socket | 19% |
| The gateway, and the connections to hosts | 20% |
| Scheduling goroutines | 10% |
| Berth's own handler | 12% |

We had suspected the metering, the arrival times and the token check. The first two were about 3% together. These runs send no token; its check is one SHA-256 and a cache lookup.

## What we tried

| | µs in nodes and hosts, before and after | Ratio |
|---|---|---|
| 1. Keep `net/http`. Pool the reply's channel, match routes with less work, and make the socket's system calls without telling the scheduler. | 162, 159 | 0.98 |
| 2. Also serve plain calls without `net/http` | 132, 104 | 0.79 |
| 3. Also count calls as the loop's load, so that it batches its writes to hosts sooner (against 2) | 111, 106 | 0.96 |
| All that, with no map for the response's headers: three runs | 145, 111; 129, 102; 118, 84 | **0.76, 0.79, 0.72** |
| The same, nodes alone | 120, 82; 108, 81; 96, 64 | 0.68, 0.75, 0.67 |
| `berth bench --http`: the peak's mix at scale 0.02, one node in each datacenter, once | 277, 252 | 0.91 |

In the last row most of the CPU time goes to commits and to the wide area, which this work does not touch.
For comparison, the bare chain in `experiments/rivals`, which has `net/http` and no leases, retries or limits, took 100 µs.

## How calls bypass net/http

The connection that lies beneath `net/http` follows the framing of all that it hands over. When `net/http` has answered everything and asks for more, the connection looks at what it has read.
If that is one whole head of a `POST` to an actor, with a body of at most 32 KiB, it calls the same handler itself, writes the response, and reads again.
So tokens, origins, metering, arrival times and deadlines are the same code on both paths. A connection's first request, streams, WebSockets and all other routes go to `net/http`.

The danger is a second parser that disagrees with the first, which is how requests are smuggled. Ours accepts a small subset of HTTP/1.1, and refuses nothing: after any request outside that subset, it leaves the connection to `net/http` for good.
`FuzzPlainHeads` compares the two parsers, and `FuzzWholeConnections` the requests that they find in a connection, however its bytes are cut. To `net/http` such a connection looks idle, so a server that stops would close it in mid-call. The close is put off until the response is written.

The options that lost:

- **Hijacking the connection** needs a way to give it back for an unusual request, and its own handling of shutdown.
- **Guessing from the size of `net/http`'s reads** that its buffer is empty is shorter, but wrong when a pipelined head is cut at the end of a line.
- **fasthttp** was not measured, because a dependency of its current release could not be downloaded. It has its own request type, so the handler, the WebSocket library and the metering would all need a second version or an adapter.

## What is left

Of the nodes' time, the socket's system calls now take 20%, the gateway and hosts' connections 30%, scheduling 15%, and the handler and the parser most of the rest.
The profile is flat, and simple steps such as a map lookup are slow in it. That suggests cache misses: each call wakes its connection's goroutine twice, after hundreds of others have run.

Next we would put callers' sockets on the loop, as hosts' are, so that one worker reads, submits and answers a batch with no goroutine for each. That needs a handler that never blocks, and today the metering waits in it.
A caller that needs cheap calls should use frames, as the Go client and the [Node.js client](typescript-frames.md) do.
