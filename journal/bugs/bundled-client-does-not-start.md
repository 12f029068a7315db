# The Node.js client did not start in a bundled ES module

**How it showed.** After `esbuild --bundle --platform=node --format=esm`, a client ended at once with `Dynamic require of "events" is not supported`. A host and a CommonJS bundle ran.

**Cause.** `ws` is CommonJS. esbuild leaves its calls for Node.js's own modules to whatever `require` is in scope, and an ES module has none. The SDK's other dependencies are ES modules.

| Option | Verdict |
|---|---|
| Document a banner that defines `require` | We did that first. Everyone still met the error before the page. |
| Load `ws` with `createRequire` | A bundler does not follow that, so the bundle would need `node_modules` beside it. |
| Use Node.js's own `WebSocket` | Node.js 20 has none, and the client needs the TCP socket, to count its bytes and to let the process end. |
| Ship a copy of `ws` as an ES module | Users could no longer take its security fixes without a release of ours. |
| Define a global `require` only while `ws` loads | Chosen (`framed/ws.ts`). The load is synchronous, so no other code sees it. |

**Test.** `bundle.test.ts` bundles a client in both formats, and sees it open both kinds of WebSocket.
