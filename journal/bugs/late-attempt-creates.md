# An attempt that came late brought a destroyed key back

**How it showed.** In the audit's `locks` with TypeScript, seed 132214320, a get-or-create waited in a paused node. The client repeated it through another, with success.
The actor was destroyed, the node thawed, and the key had an actor again. A request that has succeeded must never create an actor afterwards.

**Cause.** In frames, an attempt creates only after a tombstone that it names, so one that was given up on cannot pass a later destroy. HTTP had no way to name one.
The TypeScript client uses HTTP in a browser, when it is given a `fetch`, and for streams and sockets. Three of its paths had the bug: a get-or-create, the same `PUT` when it finds the actor for a call or a stream,
and a socket's first connect, which was repeated with `berth-create=true`.
The Go client, the TypeScript client's frames, and both hosts' calls to other actors already named tombstones. The Go client's connect already left creating to a get-or-create.

**Fix.** A `PUT` may have `tombstone` in its body. The gateway then treats it as it does a frame: if the key's tombstone is another, it answers 409 `confirm_actor` with that one, and the client asks again.
The TypeScript client always sends it. Its connects never create: after `not_found`, a socket that has yet to open makes a get-or-create, and connects again.

**Tests.** `sdk/typescript/test/late-create.test.ts` has the three paths, for a new key and a used one. All six failed before.
`TestRequests` and `TestACreateIsToldWhichTombstoneToName`, in `internal/node/httpapi`, cover the node's part, with the mutant `httpapi_creates_after_any_tombstone`.

**Cost.** Over HTTP, creating a key's next actor takes one more local round trip. A socket that creates its actor takes two more requests, and the first of them asks a majority of the datacenters whether the key has one.
As in Go, a connect that the actor refuses, or that its kind does not take, may have created it. HTTP has one more field and one more error code, and this client needs a node that knows them.

A caller that uses plain HTTP and names no tombstone is as before: each try is a request of its own, and one that got no answer may yet create an actor until its deadline. The console [was such a caller](console-create-revives-key.md).

**Rerun.** The audit's scenario passed with the same seed. Its timing varies, so the test is the proof.
