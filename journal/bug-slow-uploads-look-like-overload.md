# Slow uploads over HTTP are taken for overload

**Open.** A tester of [the limit on large calls](bug-large-calls-crowd-out-work.md) found it on separate processes. The refusals are retryable, and nothing that is refused has run.

**How it shows.** Callers sent 480 bodies of 200 KB in 12 s, and each took 0.2 s to upload. The cluster had time to spare, and refused 16 and 58 of them as `overloaded`, in two runs.
It refused 4 and 5 before gateways limited large calls, so that limit has made it worse. It needs a node's shard to get only such requests for a while, since the shortest wait counts.

**Cause.** A gateway takes the time from a request's first byte until it has all of it for a queue at the node (`gateway/admit.go: timeArrival`). Over HTTP that includes the upload.

**Tried.** Leaving large bodies out of that measure makes the test pass, and fails no other test of the gateway. It was not kept, since it has not been run under overload.
The same wait is what shows that a node is behind with reading large bodies, and without it calls may time out in doubt where they are now refused. It would not help smaller bodies on slow links either.

**Test.** `TestSlowUploadsAreNotTakenForOverload` in `internal/gateway` is expected to fail. `TestQuickUploadsToSlowHandlersAreServed` is its control.
