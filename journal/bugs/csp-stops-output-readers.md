# A page whose policy forbade WebSockets could not read output

**How it showed.** Found by an outside test of the SDKs, in Chromium. With a `connect-src` that named only Berth's HTTP URL, calls worked, and a reader of output timed out after 60 s.

**Cause.** [Readers use a WebSocket](six-readers-block-a-page.md), and fell back on HTTP only at its `close`. A socket that a policy blocks fires only `error`.

**Fix.** Either event starts the fallback. An actor's socket has a timer for its opening, and needed no change.

**Test.** "a page whose policy forbids the WebSocket reads over HTTP" in `output-socket.test.ts`.
