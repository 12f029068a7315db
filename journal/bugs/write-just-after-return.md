# A write just after its handler had returned was saved, in part

**How it showed.** A tester of the clients found it, with no fault. A TypeScript handler forgot to await a helper, which changed `c.state`, put a key and broadcast three microtasks later.
The key was saved and the message sent, and the change to the state was lost. In Go, a goroutine's `Put` was saved 10 ms after its handler had returned, if the typed state was large.

**Cause.** A write counted as late only once its call had ended. The typed state is taken before that: some microtasks earlier in TypeScript, and in Go for as long as it takes to encode.

**Fix.** The call is marked as its handler returns, by `Call.Return` and `ActorContext.finish`. From then on a write goes to a copy that is never saved, and cannot fail the call.
A local, a part and a call to another actor are refused. The close for a lost send waits for the call's end: it would otherwise overtake what was sent in time, or miss a connection that the call accepts.

**What counts as the return.** JavaScript tells of a promise's end only after the microtasks that were already queued, so those are part of an `async` handler's call. A plain function's call ends at once.
In Go it is the `Method` that returns, so for one made by `JSON` that is after the reply has been encoded. It cannot be earlier, since the program may wrap that `Method` in another, which goes on to write.
In both cases the state is taken afterwards, so such a write is saved together with its change to the state.

**Tests.** `actor/actortest/return_test.go`, `sdk/typescript/test/return.test.ts`, and the story `trail` of `TestConformance`.

**Cost.** Each call in Go takes its shard's lock once more. A program whose forgotten `await` happened to be quick enough now loses that write, and its host logs that.

**Attacked by a tester,** on a cluster, in TypeScript and in Go under the race detector. Writes and sends from deferred functions, `finally` blocks, a wrapper of a `JSON` method, a thenable, a reply's `toJSON`, streams, alarms and the hooks for waking, sleep and sockets all still count.
The fix had two faults in Go. It [ended the context too early](context-done-before-copy.md), which is fixed. And a goroutine's change to the typed state can now be [saved without its `Put`](late-change-is-saved.md), which is open.
What the state's own `MarshalJSON` writes through a context that it has kept is late, by design: the call succeeds, and the host logs the loss.
