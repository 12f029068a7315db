# A token function or a logger could end a Node.js process

**How it showed.** A token function once returned a proxy's error page, and the socket's `closed` rejected with nobody listening. `JSON.stringify` of a handle called the method `toJSON`, whose failure nobody awaited. An exception in a socket's callback, or a long reason for a close, did the same.

**Cause.** The socket ran the program's code, and the WebSocket's checks, with nothing to catch their exceptions. The stubs took every name for a method.

**Fix.** An answer that is not a token counts as a failure of the source, and the last token stays. A failure to dial is an interruption. An exception in a callback is logged, and one in `onOpen` or `onMessage` closes the socket with 1011. `close` and `send` check their arguments. The stubs leave out the names that JavaScript calls by itself.

**Tests.** `scripted-node.test.ts`.

**Cost.** Methods named `toJSON`, `toString` or `valueOf` cannot be called through the stubs, as one named `then` could not.
