# The TypeScript client sent other bytes than it was given

**How it showed.** A caller wrote `a`, `b` and `c` into one buffer, and passed it to three calls or sends. The actor saved `c, c, c`.

**Cause.** The client kept the caller's buffer until the request left, or was repeated.

**Fix.** Calls, streams and sockets copy their bytes at once.

**Tests.** "A call sends the bytes that it was given", and its twin for sockets, in `scripted-node.test.ts`.

**Cost.** One copy of each raw body and binary message.
