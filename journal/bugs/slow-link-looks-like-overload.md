# A Go or Node.js client's slow link is taken for overload

**Open.** It is what [slow-uploads-look-like-overload](slow-uploads-look-like-overload.md) left, and is older than that fix. A tester who attacked the fix found it. Nothing is lost.

**How it shows.** An idle datacenter of one node had 16 Node.js clients, each on a link of 1 MB/s, with a call of 200 KB every 0.4 s. It refused 233 and 234 of 480 as `overloaded`.
With 70 clients at 60 KB/s and calls of 30 KB, 1,121 of 1,260 failed, 97 of them with `"maybe"`. With `fetch`, or with fast links, none failed. Three nodes refused none of the first load, in one run. Go was not run, but dates its requests alike.

**The cause.** A frame's timeout counts from when its client made it, and a gateway takes all the time since then for a queue at the node (`gateway/admit.go: timeArrival`).

**What was tried.** Only the fixes on that page: the one that was kept mends HTTP, and leaving large bodies out of the measure mended too little. The node's reader of frames could deduct its waits in the same way.
That was not tried. Calls also queue behind each other in the client, which the node cannot tell from its own slowness in reading.

**Test.** `TestSlowUploadsOfFramesAreNotTakenForOverload`, in `internal/gateway`, is expected to fail.
