# Attacking the speed work
<!-- topic: Speed -->

This is a review of [the store's changes](smooth-writes.md) and [the loop's](when-cores-are-short.md) by a tester who wrote neither. Everything ran on four cores of a very busy machine.

## Found

- [Making huge pages ready stalled other threads, and killed a process with limits.](bugs/prefaulting-stalls-and-kills.md)
- [A cycle of calls through a busy actor waited in its line.](bugs/cycle-waits-in-line.md) That is older than the speed work.
- [The audit garbled a message while it closed a socket.](bugs/audit-garbles-a-closing-socket.md)

## An audit that its cores could not carry

The audit had failed with `-rate 1500` and the seed 691339008, on six cores. Its recorder had left out half of the load. We ran that seed on `8d7fff77`, which precedes the work, and after it, each with its own audit.
Each column is one run, and all failed. In the first two, the recorder left out over four fifths of the load.

| | Before | After | Before, side by side | After, side by side |
|---|---|---|---|---|
| Requests, thousands | 400 | 398 | 325 | 217 |
| Refused as `overloaded`, thousands | 4.8 | 13.7 | 51 | 50 |
| `answered-in-10s` | 723 | 981 | 11,006 | 7,706 |
| `serves-its-own` | 145 | 1,783 | 17,697 | 23,295 |
| `alarm-is-prompt` | 14 | 123 | 3,428 | 1,784 |
| `socket-stays-open` | 10 | 7 | 576 | 533 |
| `cycle-fails` | 0 | 1 | 1 | 0, with the fix |

No run broke a rule of identity, durability or running at most once. The one garbled message was the recorder's. The other violations that we read were lateness, refusals and closed sockets.

**Whether the newer build copes worse with such overload is open.** It did in the first pair, but those ran one after the other, among changing neighbours.
The second pair shared the four cores at the same time, and both collapsed and broke `heals`. The newer run ended there, while the older settled after 122 s and went on, so their counts do not compare.

## Not found

| Suspicion | What we tried |
|---|---|
| The loop loses a wake-up, or starves a stage | 37,000 round trips through all four stages, with random hurries, tasks that block, handlers that never return or end their goroutine, a changing pace, and six flooded sockets that go first. None was lost, the slowest took 26 ms, and 12 goroutines were left each time. |
| Direct I/O loses a frame | Entries of up to 3 MiB, with blanks, zeros on and off, `EndSegment`, a reader racing the writer, and a clean restart after every 500. All were read back, on a disk and on tmpfs. The log of 0.1.0 read and extended the same folder, and today's then read that. |
| The same, in a cluster | An audit on tmpfs, with `-rate 100` and the seed 193311996, found no violation in 48,000 requests and 37 faults. |
| A visitor keeps what a scan showed it | We read the callers. The simulator's disk and the shard's tests now wipe each key and value after its visit, and still pass. |
| A result points into a reused reply | By reading: strings and errors are never reused, and only the generator lends its bodies. |
| The dialler's patience slows a reconnect | By reading: a cut fails the connect in 1 s, and a thawed node finishes the handshake that is waiting. But a node that freezes between handshake and greeting costs up to 1.5 s more, or 10.5 s after several slow attempts. |
| The sweep releases spare copies later | By reading: a move, an evacuation or a change of residency asks at once, and the sweep hurries when it finds many. A stray copy whose release was lost now waits for a slow pass, of about 50 records a second. That costs only space. |

We did not try a full disk, a cgroup's limit or strict overcommit.

## Tests that the work changed

`TestEachCallerGetsItsOwnAnswer` is stricter. `TestReadsSeeThroughBothBuffers` follows a new signature, and is as strict.
