# A Go or Node.js client's slow link was taken for overload

It is what [slow-uploads-look-like-overload](slow-uploads-look-like-overload.md) left, and is older than that fix. A tester who attacked the fix found it. Nothing is lost.

**How it shows.** An idle datacenter of one node had 16 Node.js clients, each on a link of 1 MB/s, with a call of 200 KB every 0.4 s. It refused 233 and 234 of 480 as `overloaded`.
With 70 clients at 60 KB/s and calls of 30 KB, 1,121 of 1,260 failed, 97 of them with `"maybe"`. With `fetch`, or with fast links, none failed. Three nodes refused none of the first load, in one run. Go was not run, but dates its requests alike.

**The cause.** A frame's timeout counts from when its client made it, and a gateway takes all the time since then for a queue at the node (`gateway/admit.go: timeArrival`).

**Fix.** A connection adds up how long its reader waits for the rest of a frame, and deducts that as one over HTTP does (`transport/upload.go`). The deadline stays the same.
A wait that ends with a read of 32 KiB or more does not count, since a node that is behind finds that much too. Leaving large bodies out of the measure had mended too little.

| Go clients of one idle node, with handlers of 2 s; one run each | Refused before | After |
|---|---|---|
| 480 calls of 200 KB from 16, at 1 MB/s | 420 | 0 |
| 1,260 of 30 KB from 70, at 60 KB/s | 821 | 0 |

The time that a call spends behind others in its own client still counts. The gateway goes by the least wait of all, so that matters only if every client sends more than its link carries.

**Tests.** `TestOnlyTheWaitForASlowLinkIsDeductedFromARequestsTimeout` in `internal/net/transport`, and `TestSlowUploadsAreNotTakenForOverload` in `internal/gateway`.
The expected failure was the second with no deduction, and no connection in it.

**Cost.** Two readings of the clock for each read that ends inside a frame.
Under overload nothing changed: of 12,000 calls of 200 KB from 100 Go clients on fast links, 7,910 to 8,330 were served before and 7,721 to 8,689 after, in three runs each. All others were refused.
