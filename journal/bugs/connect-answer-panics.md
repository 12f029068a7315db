# Two answers to a connect panicked a node

**How it showed.** A host opened two WebSockets to one of its own actors, through any node. It answered both connects with an empty ID, and named a different home in each.
That node panicked on a nil channel. It took two requests for each node, in any datacenter.

**Cause.** The gateway passed on a host's `Reply` as it came, and `sockets` believed its ID and its home. A party with an empty ID took every answer for its first,
and so changed its home while it was still in the first home's channel.

**Fix.** The gateway knows which actor it called, and where. `gateway/call.go: correct` replaces the ID and the home in every reply of a host, and clears
the fields that only a node may set: the binding, `created`, `settled_ms` and the ticket. A client can therefore no longer be pinned to an ID that a host made up, either.

**Tests.** `TestAHostsAnswerToAConnectCannotPanicAGateway` in `test/hostile`, and `TestAHostCannotCrashANode` on a cluster, in the soak.
`FuzzTenant` missed the bug because it lets everything settle after each move. `FuzzInterleavings` does not, and found it once in 1,941 seeds.
The fake host of `newCrowd`, in the gateway's tests, answers with no ID. That helper expected the caller to get none, and now expects the actor's. That change was checked independently, and is as strict.

**Cost.** None.
