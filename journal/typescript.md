# The TypeScript SDK
<!-- topic: What an actor can do, and how it is seen -->

## A second host, from the page

The host was written from `docs/host-protocol.md`, with the Go host open beside it. The page said nothing of TLS, the frame's header, the numbers of the messages, the greeting, or pings,
so nobody could have connected from it alone. It now has a section on the wire. Streams, sockets, alarms and hooks were written from their sections while their Go side was still being built,
and their stories passed in both languages on the first run. Reading the Go code afterwards still found one rule that the page lacked: a hook's calls carry the chain of the call that waits for it.

One hazard came from reading the protobuf library. It refuses a string that is not UTF-8, and Go's generated code does not. An HTTP header may hold any bytes, so one `Idempotency-Key`
could have closed a TypeScript host's connection at every retry. Gateways now refuse such a key.

## A blocked event loop

In Go a slow handler holds up one actor. In Node.js it stops the heartbeats, timers and sockets of all, and then everything happens at once. Four things follow.

- **No reading of the clock is kept.** The Go core is handed `now` with each event. Here a handler may run, and block, in the middle of an event, so each check of a lease reads the clock itself.
  A handler starts straight after that check, and not from a queue.
- **A frame's age is checked for each frame**, and not for each read, since the frame before it may have started a handler.
- **Handlers get 10 ms of each turn of the loop.** Otherwise a long queue of handlers that never wait is one unbroken run of microtasks, and the host loses its lease though no handler was slow.
- **None of Node's clocks will do.** `performance.now()` stops in a suspend, `Date.now()` can be set, and `os.uptime()` reads a file and counts hundredths. As in Go, a jump of the date is the cue to measure
  the suspend. Simply adding each forward jump would be safe for leases, but would expire receipts early. This is tested with made-up clocks, and not with a real suspend.

Heartbeats from a worker thread would keep the lease through a block. We did not build that: a host that cannot run its actors should lose them.

## Retries over HTTP

The Go client sends a call unpinned, and works out the pin afterwards if it loses its gateway. That needs four things that HTTP does not offer, and a bound on a request's age, which HTTP cannot give.
So this client takes the option that lost in [retries-and-the-next-actor.md](retries-and-the-next-actor.md): find the ID first, and pin every attempt. It remembered the IDs of 10,000 to 20,000 keys, until [a stale one failed a call](bugs/remembered-id-fails-call.md). Now only calls between actors do.
Calls between actors use the same code, and then [ask for an inquest](bugs/inner-call-has-no-inquest.md) themselves.

It costs a round trip on each call, and there is no inquest: a call in doubt when its actor is destroyed fails with `stale_actor` and "maybe". Its receipts last 10 minutes and not 30 s, since a frozen node may read a request very late.

HTTP lacked two things. `Berth-Timeout-Ms` lets a node's own error arrive before the caller's deadline, and gives the handler that deadline. And a browser can only be refused a socket by opening and closing it, which looked like a
connection that had opened: the client would have sent its first messages into it. The node now says which it is doing, as the subprotocol.

## Smaller choices

- **State is held as strings of bytes**, and not Buffers. They cannot be changed, sort as the home sorts (JavaScript's own order puts 😀 before ！, and UTF-8's does not), and keep no socket's buffer alive.
- **The test cluster is the real host** with a home in memory, and not a mock of the context. A handler meets the same limits, receipts and hooks.
- **A forgotten `await`** on a call to another actor would have been an unhandled rejection when the handler's turn ended, which ends a Node.js process. It is a warning.
- **`berth dev run` starts a copy in every datacenter.** An actor is homed where it is first called, so with one copy the second `curl` of a newcomer would fail, as would every move.
- The generated messages are not checked in, so they cannot be out of date. There are two dependencies: `@bufbuild/protobuf`, and `ws`, since Node.js 20 has no WebSocket.

## Conformance

`go test ./test/e2e -run TestConformance` tells 16 stories, each starting on a host of one language and most going on with the other's. So each language meets every fault, and reads the other's state, receipts, alarms and connections.
On real processes a stale answer would lose a race with the retry, and so would not show. The suite checks instead that the stale generation starts no handler. `test/core.test.ts` checks the answers, on a made-up clock:
we removed nine safety checks from the host and client by hand, one at a time, and the unit tests caught each.

The suite passed without the race detector at a load of about 200 on 32 cores. With it, at loads of 140 and 300, it failed, in the second run in both languages: shards were not answering within 10 s.
That run also showed a mistake in the suite, which repeated a destroy without pinning it. It has yet to be run with the race detector on a quiet machine.

A review ran it twice more with the race detector, on 18 cores at loads of 50 to 150, and three stories failed. Each had asked for more than Berth promises.

| What happened | The story now |
|---|---|
| A hook for a destroy needed over its 2 s to create its witness. | fails if a destroy took under 2 s without the hook's call, and otherwise goes on until one hook has finished. |
| A first call got `unknown_actor_name`, though another key had been served. Each shard hears of a kind by itself. | waits for the shards of its own keys. |
| A call that should have timed out got `unavailable`, since its shard was out of reach. Likewise a gateway's retry can turn "no" into "maybe". | checks after every try that there is no trace, and goes on until it has seen the exact error. |

It then passed, once, at a load of 140 to 220. In one of the failed runs the test's process ran out of its 20,000 descriptors for 13 s, where a calm cluster's proxies hold 633.
We suspect that redials pile up in a starved proxy, and have not confirmed it.

The client was also run once by hand in Chromium, with calls, a stream, a refused socket and an open one.

## What a review found

Each has a test in `test/` that failed first.

- **A read wrote.** The state was saved if its JSON differed from what was loaded, which Go's often does. That rounded any integer over 2^53. It is now compared with what this host would have made of it,
  at the price of one more parse in each call until the generation's first write.
- **The client hung up on a node after 2 s**, to ask the next. A read that ended in the gap ran again, so one that takes just over 2 s could fail every time. It now asks the next and keeps the first.
- **An inner call was sent again every second**, and the gateway repeats every copy every second, so by our count a host's 16 places were full after 5 s. It now waits 3 s, as Go does. That puts it off to about 8 s, in both languages.
- A generator's body started after an `await`, and so after the other frames of its read, which may block or evict.
- An alarm was not put off when waking outlasted its ring, and one whose name Go had saved as other than UTF-8 was never deleted.

## What it costs

`npm run bench`, in `sdk/typescript`, starts `berth dev` and one host, wakes many counters, and calls them over HTTP, checking every answer. It reads CPU and resident memory from `/proc` for the host, the three nodes of its datacenter,
and the twelve others, which only hold the bindings. Rivet 3.0.0 took 745 µs and 720 KB in one datacenter, at 10,500 calls/s. The goals are 248 µs and 14.4 KB.

On a quiet 32-core machine, with 100,000 actors and the host's one thread saturated ([typescript.json](results/manual/typescript.json): `--seconds 15 --callers 512`):

| | Host | Its datacenter's nodes | The other twelve |
|---|---|---|---|
| Bytes for each awake actor | 2,667 | 5,375 | 7,858 |
| µs for each `add`, at 17,149/s | 66 | 148 | 27 |
| µs for each `get`, at 26,431/s | 39 | 107 | 19 |

Both goals are met in one datacenter: 214 µs and 8.0 KB. Over all five, memory is 15.9 KB and misses; much of that is a fixed cost. The generator took 42 µs more for each `add`.
Through the SDK's client the same generator made only 1,771 calls a second, at 775 µs of its own for each: see [below](#the-clients-own-cost).

The first run, on a machine with a load of 169, reached 1,245 calls a second and 697 µs. That was mostly the cost of being up, divided by few calls.
Driven in one process with no sockets, the host alone took 85 µs for an `add` and 40 for a `get`, on that busy machine, and its profile was flat: protobuf is the largest part, at about three tenths.

In that run the host also lost its three connections as stale, once. We think that it was while draining its 60,000 actors, which it then did in one turn of the loop, but did not confirm that. A drain now shares the loop as handlers do.

## The client's own cost

It was `fetch`. In a profile of 64 callers reading counters (`node --cpu-prof`), the SDK's own code was 7%. Node.js's `fetch` was 34%, and most of the rest was what that uses: web streams, an `AbortSignal` for each request, and the collector.

So in Node.js the client now uses `node:http`, with no `AbortController`, and draws randomness once and not for each idempotency key. Streams, browsers, and a client that is given a `fetch` still use that.

| The caller's CPU for a call, on a busy 32-core machine | µs | Calls a second |
|---|---|---|
| Before | 1,240 | 885 |
| Now, given `fetch`, in two runs | 3,133 and 1,215 | 316 and 1,242 |
| Now, in the runs that alternated with those | 295 and 217 | 2,744 and 4,559 |

`npm run bench` measures the same, as `add_through_client`. Of what is left, a fifth is the SDK's and a sixth the write to the socket. HTTP by hand costs 42 µs, as above, but a client of our own would have to get proxies' replies right too.
The module is found with `process.getBuiltinModule`, so a bundler sees no import of it. Before Node.js 20.16 there is no such thing, and the client is as slow as it was.
