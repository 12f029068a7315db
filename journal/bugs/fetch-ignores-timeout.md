# A call over `fetch` outlived its timeout and its signal

**How it showed.** A tester of the clients gave the TypeScript client Node.js 20's `fetch`, and had a proxy stall a reply after its headers. A call with a timeout of 3 s ended after 25 s, when the proxy closed the connection.
So did one whose signal was aborted. In a process that allocated nothing meanwhile, both ended in time.

**Cause.** The client ended a request only by aborting its `fetch`. With `redirect: "error"`, Node.js's `fetch` stops heeding that at the first garbage collection after the headers have come.

**Fix.** An attempt now stops waiting when it is given up, whatever its `fetch` does (`client/nodes.ts`). The client also asks for `redirect: "manual"` and refuses a redirect itself, so that the abort closes the connection (`client/http.ts`).
The tester's script then ended after 3.0 s and 2.5 s, on Node.js 20, 22.0 and 24. The Go client and the console do not use that mode of `fetch`.

**Tests.** In `test/http.test.ts`: "a caller hangs up on half a reply, also after a garbage collection", "a call times out waiting for …, though its fetch ignores the signal" and "a redirect is neither followed nor taken for a refusal".

**Cost.** Three more promises for each request over HTTP, which was not measured.
