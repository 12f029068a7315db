# The TypeScript codec of a call's messages is generated
<!-- topic: Speed -->

## The problem

A TypeScript host has one thread, so its CPU time for each call bounds its rate. For a counter that writes, 24% of that time was in the protobuf library's `create`, `toBinary` and `fromBinary`, which walk a schema for each message.
The client already had [two shortcuts](typescript-frames.md). They were written by hand, so a new field of `Request` was dropped in silence unless someone added it there too.

## What we chose

A small plugin for buf, `sdk/typescript/tools/protoc-gen-codec.mjs`, writes straight-line code for `Request`, `Reply`, `Save`, `Saved` and `State`. Frames are encoded straight into the connection's buffer.
A message with a sort of field that calls do not use, such as a packed list, goes to the library. The test draws values for every field of the schema, and compares the bytes with the library's. The client's shortcuts are gone.

Two other options were not built. More shortcuts by hand would have had the same trap. Compiling the code at run time, with `new Function`, fails wherever Node is told to forbid that.

## What it gains

64 callers add to 2,000 counters over HTTP, through three nodes and one host, on Node.js 20. All share five cores of a **busy machine**. The runs alternated, and every count was checked.

| | Before `04aef99d` | With it |
|---|---|---|
| The host's µs for a write | 91, 102, 101 | 61, 85, 72 |
| The nodes' µs, with the same binary | 173, 193, 190 | 153, 237, 195 |
| Writes a second | 10,180; 9,088; 9,262 | 13,058; 8,882; 10,822 |

That commit also skips the search for a fence if the actor has none, and parses the initial state only if a saved one lacks a property. Each was about 1% of the host's profile, and neither was timed by itself.
The client's time with the generated code was not compared with that of its shortcuts.

## What is left

The target was twice the rate, at 0.57 of the servers' CPU time. **It was missed:** by the medians, this gives 1.17 and 0.92.

The host's profile is now flat, but for writing to its sockets, at 11%. The nodes take two thirds of the time. We expected HTTP to be much of that, and planned to move callers' sockets onto the event loop.
In a profile of five datacenters' nodes, of which one had the load, HTTP took 10%, and the log and Raft took a third. So we left it.

## An attempt to break it

The codec differed from the library on values of the wrong type, and [that could end a host](bugs/odd-text-ends-a-host.md). The two agree on half of a surrogate pair, and on encoding a byte order mark.

The rewritten `codec.test.ts` is stricter than the old one, but had left out the messages of sockets, which it now draws. `plan.test.ts` had stopped encoding each request before comparing it, and now does so again.
