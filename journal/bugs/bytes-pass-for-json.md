# Bytes that are valid JSON reach a method decoded

It is what [call-alters-its-values](call-alters-its-values.md) left, and is open.

**How it shows.** A TypeScript caller passes `new Uint8Array([49])` to a method that is not `raw`. The method gets the number 1, and the caller gets its result as bytes. Bytes that are not JSON are refused.

**Cause.** A caller has only the type of a definition, so it sends a `Uint8Array` as the body itself. Nothing in a request says whether its body is bytes or JSON.

**What was done.** A method whose input may be a `Uint8Array` no longer compiles unless it is `raw`. So it is left to methods of `unknown` or `any`, and to programs with no types.

**What would close it.** A mark on the request, in the frames and in HTTP, which both hosts refuse for a JSON method. Nodes of 0.1.0 would drop it, and it would break callers that pass on JSON without parsing it.

**Test.** The expected failure in `payload.test.ts`.
