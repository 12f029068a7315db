# The TypeScript client on Node.js
<!-- topic: Speed -->

Over HTTP the client took 300 µs or more of CPU time for a call, and a connection for each call under way. It needed a second trip on its first call to a key, to find the ID that it pins retries to.
It could not ask what became of a call whose actor had been destroyed. The Go client has none of these faults, because it speaks the framed protocol. Now Node.js does too. The target was 50 µs.

## How to reach the framed protocol from a URL

| Option | |
|---|---|
| Dial the nodes' own TLS port, as the Go client does | It needs addresses and the cluster's CA, which a user with a URL does not have, and a firewall may allow only the load balancer. |
| An HTTP Upgrade of our own | The fewest bytes, but many load balancers pass on no upgrade except a WebSocket. |
| HTTP/2 | It multiplexes, but gives no inquests, tickets or news of leaders, and nodes do not serve it. |
| **Frames in a WebSocket, at `/v1/frames`** | It needs nothing new in the configuration, and the SDK already depends on `ws`. One message holds all the frames of one turn of the event loop. |

Only the last was built. On the node it is an ordinary client connection without its own TLS (`net/transport/tunnel.go`), so it has the same metering, pings, deadlines and token refreshes.

The client asks `/v1/nodes` for the nodes' own URLs. A load balancer names none, so the client dials that once for each node, and drops any connection that leads to a node which it already has.
If no WebSocket can be opened, a request that cannot have taken effect starts again over HTTP. That also gives the exact error for a bad token.

## The same retries

`src/framed/plan.ts` is a translation of `internal/sdkcore/attempt`. `TestTypeScriptPlan` gives the Go plan 20,000 requests with random answers, and demands the same attempts, waits and results of the TypeScript one.
The cases are made in each run and are not checked in, so they cannot fall behind the Go code. Compiling the Go plan to WebAssembly would have needed no translation, but megabytes of runtime and a copy of each message.

`src/framed/window.ts` follows `internal/sdkcore/throttle` in the same way, but has only a unit test, and has not been measured under overload.

`TestTypeScriptFrames` kills a node and a host, and freezes a node, under 64 callers. No call may fail, and each actor's replies must be exactly 1 to its final count.

## CPU time

`node dist/bench/client.js` alternates the two ways in one process. These are three rounds of durable writes, on six cores that also ran the cluster, while the rest of the machine was heavily loaded.

| Calls under way | µs a call over HTTP | Over frames |
|---|---|---|
| 256 | 348 to 435 | **44 to 46** (34 in a quieter minute) |
| 64 | 338 to 443 | 54 to 57 (41 to 50) |
| 16 | 430 to 525 | 90 to 114 |
| 1 | 675 to 766 | 415 to 540 |

So the target is met for a busy client, and missed for one with few calls under way. There each call pays for its own system calls and wake-up, and shares the idle cost of three connections' pings with few others.

The first version used the protobuf library for every message, and took 73 to 82 µs with 64 calls under way (under the profiler). A quarter of that was the library creating, encoding and decoding messages.
So requests and plain replies have a codec written by hand, which tests compare with the library's. Anything unusual still goes to the library. That code [is now generated](typescript-codec.md).

## Not done

Streams still go over HTTP, and so their first call to a key still has the extra trip. Calls that an actor makes keep their own retries, in `src/retry`.
