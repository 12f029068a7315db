# On Node.js 24, a socket's text lost its byte order mark

**How it showed.** An outside test of the clients found it. An actor sent a text that starts with U+FEFF, and `onMessage` got it without.

**Cause.** The client preferred Node.js's own WebSocket, which strips the mark.

**Fix.** On Node.js it uses `ws`, as its calls do. Text was altered in one more way: half of a surrogate pair was sent as U+FFFD. The client and the host now refuse that, as Go refuses text that is not UTF-8.

**What lost.** To have the node escape such a start, which changes the protocol and needs heartbeats.

**Test.** "a text arrives with its byte order mark, or is refused if UTF-8 cannot carry it", in `socket.test.ts`.

**Cost.** One pass over each text that is sent.
