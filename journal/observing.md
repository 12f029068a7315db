# Metrics, traces and logs
<!-- topic: Exposing it, and operating it -->

The rule was that a call by key must not pay for being watched. All figures are from a busy 32-core machine, so they are counts where they can be.

## What a call pays

| Untraced | Before | After |
|---|---|---|
| The gateway's instructions for a call and its reply | 5,536 | 5,602 |
| Its allocations, and their bytes | 6, 992 | 6, 992 |
| The Go client's allocations | 11 | 11 |
| The Go host's, for a read and a write | 22, 27 | 22, 27 |

    go test -bench 'Benchmark(Call|Start|Serve)$' -benchmem -run '^$' ./internal/gateway ./client ./actor

The instructions are callgrind's, for 60,000 runs of `BenchmarkCall` less 20,000, with `GOGC=off GODEBUG=asyncpreemptoff=1`. Timings of one benchmark differed by a factor of two between the two builds, in either direction, and told nothing.

Each gateway already counted waits under the lock that it holds anyway, for the console. So `/metrics` adds those up when it is asked, and no Prometheus histogram is touched by a call.
Leaders and the store publish a snapshot a few times a second. A scrape could have taken their locks instead, but they wait for the disk, and that is when a scrape matters most.

## Traces

- **The trace crosses the wire as W3C's two strings,** behind one pointer. Binary IDs would be 30 bytes shorter, but every host in every language would need code for them, and has code for these.
- **A node starts no trace.** Sampling at the node would draw a random number for each call, and give traces with no caller in them.
- **The limit is outside OpenTelemetry's sampler,** which the environment may replace. A request over it goes on with its flag cleared. At first a node with no exporter had no limit. But the next node must then either trust it or cut its traces short, and its hosts were left open, so every node now applies it.
- **Wakes and creates are spans of the gateway,** named by the answer. The leader's own would show its commits, but would need the trace in every Ask and a hook in the directory, the home and the term.
- **The SDKs take only OpenTelemetry's API,** and `test/layers` checks that. The exporters make `berth` 46 MB, from 40. In TypeScript the API is a peer dependency: npm first gave us 1.10, which the current SDK refuses, and the program must be the one to choose.

`TestWhatAnOperatorSees` draws one trace through both SDKs' clients and hosts, from what its own OTLP/HTTP endpoint received. By hand, OpenTelemetry Collector's receiver (0.165) took a call's spans over gRPC.

## The status, against real faults

We ran every verb of `berth fault` and read what `berth status` said. Cuts, frozen nodes, stuck shards and a full disk were right. These were not:

| Fault | It said | It now says |
|---|---|---|
| A host killed, or frozen for more than a few seconds | All is well | Which host went without draining, for five minutes |
| A link 20 times slower | The datacenter is cut off or down, and might be declared lost | It is running but slow, with the round trip |
| Two nodes down | Three paragraphs, two of which said to restart no other node | One |
| A replaced datacenter, waiting out its leases | Bring back a datacenter, or declare it lost | That will pass |
| The same, once it served, with all its state gone | All is well | That it lost data, for an hour |

It also had no way to know that requests were failing while every process was well. It now tells of overload, and of a kind with no host, once they have been seen in three seconds out of five. One sighting would be any start or burst.
A datacenter with no host stays a warning, since one may be only a voter.

## The alerts

Prometheus 2.42 scraped `berth dev` with the rules as they are shipped. We cut one datacenter off, cut one link, killed two nodes of a second and both hosts of a third, and called the third.
After 150 s these fired, each naming the right place: `BerthDatacenterUnreachable`, `BerthLinkCut`, `BerthNodeDown`, `BerthShardsNotServing`, `BerthNoHosts` and `BerthRequestsFailing`. All had cleared 140 s after the repair.
`BerthStateLost` fired for a datacenter that had been replaced, and `BerthNodeNotReady` and `BerthCallsSlow` were pending. The other eleven have only been parsed, and their metrics checked.

Prometheus took the dashboard's queries. The dashboard has not been opened in Grafana.
