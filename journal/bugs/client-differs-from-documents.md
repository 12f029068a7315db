# The TypeScript client differed from its documents

**How it showed.** On Node.js it never repeated `disk_full`. `getOrCreate` on a pinned handle created an actor, where Go refuses. A stream's timeout, which should bound only its start, cut off a handler that was slow to its first part.

**Cause.** The first two were left out of the port from Go, and the test that compares the two never drew `disk_full`. For the third, a node said nothing of an open stream for 9.6 s, whatever the caller's timeout.

**Fix.** The first two now do as Go does. A node sends the headers of an open stream within the caller's timeout.

**Tests.** `scripted-node.test.ts`; `TestAStreamsHeadersComeWithinTheCallersTimeout` in `internal/node/httpapi`. The comparison of the two clients' plans, in `e2e`, now draws `disk_full` too.

**Cost.** A stream that fails after its caller's timeout, and before its first part, reports that in an event and not in its status.
