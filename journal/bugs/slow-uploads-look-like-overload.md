# Slow uploads over HTTP were taken for overload

A tester of [the limit on large calls](large-calls-crowd-out-work.md) found it on separate processes. The refusals were retryable, and nothing that was refused had run.

**How it showed.** Callers sent 480 bodies of 200 KB in 12 s, and each took 0.2 s to upload. The cluster had time to spare, and refused 16 and 58 of them as `overloaded`, in two runs.

**Cause.** A gateway takes the time since a request's timeout began for a queue at the node (`gateway/admit.go: timeArrival`). Over HTTP that began at the first byte, and so included the upload.

**Fix.** A connection adds up how long its reads wait for the rest of a request (`node/httpapi/server.go: readTimed`). That is taken out of the timeout, and the rest counts from as much later (`wire/deadline.go: DeductUpload`).
The deadline stays the same. A stall of the process, and a wait for a turn, for memory or for CPU time, still count as the node's. No format changed.
Leaving large bodies out of the measure was the other option. It hides a node that is behind with reading them, and it still refused 1,108 calls in the second row below.

| Refused by an idle node, with handlers of 2 s | Before | After |
|---|---|---|
| Of 480 of 200 KB, each uploaded in 0.2 s | 126, 98, 91 | 0, 0, 0 |
| Of 1,200 of 30 KB, in 0.5 s | 1,086 | 0 |
| The same, with the head as slow | 1,113 | 0 |
| Of 480 of 200 KB, in 1 s: under TLS; chunked | 123; 243 | 0; 0 |
| Of 360 of 200 KB, in 5 s | 58 | 0 |

**Under overload,** one node and its host shared a core, and the generator had three others, on a busy machine. Runs of 12 to 15 s alternated between the builds, three to five of each.
A call *failed* if it timed out, lost its connection or had no answer in 11 s. All others were served, or refused as `overloaded` and not executed.

| Load over HTTP | Served before | After | Failed before | After |
|---|---|---|---|---|
| Up to 25,000 a second of 200 bytes | 202,000 to 225,000 | 194,000 to 224,000 | 0 | 0 |
| 2,000 writers of 30 KB | 28,200 to 32,600 | 25,700 to 32,000 | 0 | 0 |
| 600 writers of 512 KiB | 1,970 to 2,132 | 1,995 to 2,114 | 0 | 0 |
| 2,000 writers of 512 KiB | 1,562 to 1,666 | 1,525 to 1,631 | 1,972 to 2,047 | 1,965 to 2,037 |
| 1,500 a second of 200 KB, on two cores | 4,653 to 5,319 | 4,522 to 5,215 | 893 to 1,301 | 1,068 to 1,314 |
| The same on one core | 1,340 to 1,855 | 2,290 to 2,707 | 569 to 1,891 | 787 to 1,333 |

In the first three rows the slowest refusal took 7.2 s with either build. The failures in the others are [an open bug](large-calls-crowd-out-work.md).
In the last row they changed in kind: before, nearly all timed out, and now most lose their connection. We did not trace that. The generator had up to 6,000 connections, and the node had room for 5,000 new ones.

**Cost.** A read's short wait for a processor passes for the caller's time, though a gateway also measures that wait directly. About 5% fewer calls of 30 KB were served under overload.
A request may now be queued for half of the time that its upload has left it.

**Limits.** A chunked body of over 32 KiB holds 1 MiB of the memory for reading until it ends, and a wait for that memory is a queue at the node. With 80 such uploads at once, a node of 1 GiB refused 108 of 480, against 226 before. One of 4 GiB refused none.
The calls of a Go or Node.js client share a connection, and their time on a slow link [was mended later](slow-link-looks-like-overload.md).

**Tests.** `TestOnlyTheWaitForItsCallerIsDeductedFromARequestsTimeout` in `internal/node/httpapi`, which has a mutant. `TestSlowUploadsAreNotTakenForOverload` in `internal/gateway` now deducts the upload as a connection does, and passes.
`TestATimeoutCountsFromTheFirstByteOfItsRequest` now checks the deadline, and not the field that it counts from.
