# Six readers of output kept a page from making calls

**How it showed.** Found by an outside test in Chromium. With six tasks' output being followed, every call timed out.

**Cause.** A browser has six HTTP/1.1 connections to an origin, and each reader held one.

**Fix.** The route for output also takes a WebSocket, which the TypeScript client uses outside Node.js. If that does not open, as on an older node, it asks over HTTP. HTTP/2 lost because browsers speak it only under TLS. Readers that take turns lost because they would be late, and cannot see other tabs. A browser's WebSocket has no backpressure, so a page that stops reading may hold a task's whole output.

**Test.** `TestOutputIsReadOverAWebSocketUntilItsReaderLeaves`, and `output-socket.test.ts`.
