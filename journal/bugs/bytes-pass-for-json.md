# Bytes that were valid JSON reached a method decoded

It is what [call-alters-its-values](call-alters-its-values.md) left.

**How it showed.** A TypeScript caller passed `new Uint8Array([49])` to a method that was not `raw`. The method got the number 1, and the caller got its result as bytes. No bytes at all arrived as `undefined`. Other bytes were refused.

**Cause.** A caller has only the type of a definition, so it sends a `Uint8Array` as the body itself. Nothing in a request said whether its body was bytes or JSON.

**The first step.** A method whose input may be a `Uint8Array` stopped compiling unless it was `raw`. That left methods of `unknown` or `any`, Go's methods, and programs with no types.

**The fix.** Such a call has a mark: `Request.bytes_input` in a frame, and `Berth-Input: bytes` in HTTP. Both hosts refuse it for a method that takes JSON, before the handler runs.
A caller that passes JSON on unparsed says so with `callEncoded` or `streamEncoded`, which send no mark, like Go's `Call` and plain HTTP.

| Option | Verdict |
|---|---|
| Refuse all bytes in `call`, and give raw methods stubs of their own | It needs nothing of nodes or hosts, but breaks every correct caller of a raw method, and bytes sent through those stubs to the wrong method would still be parsed. |
| Take `Content-Type: application/octet-stream` for the mark | Some HTTP libraries send that by default, with JSON. |
| Mark JSON, and refuse what has no mark | It breaks `curl` and every older client. |
| Refuse JSON for a raw method as well | A raw method is promised the body, and many in Go parse it themselves. |

**Limits.** A node or host of 0.1.0 drops or ignores the mark, so during an upgrade a call may still behave as it did. The mark is no part of a call's fingerprint, or a retry that crosses an upgrade would count as another call.

**Tests.** `payload.test.ts` for calls, streams and inner calls; `TestAMethodThatTakesJSONRefusesBytes` in `actor`; and `e2e/cluster.test.ts`, through both transports and the wide area.
