# Many sends before a socket opened left a gap

**How it showed.** An outside test of the clients found it, in TypeScript. Of 1,100 sends before the first connection, the actor got 1,024, and then the one from `onOpen`, which had said that nothing was missed.

**Cause.** `send` dropped what was past its limit, and the socket went on as if whole.

**Fix.** The limit is now that of an open socket, 48 MiB. Past it all that waits is dropped, and the first `onOpen` says `missed`, as after any interruption.

**Test.** "what is sent before the first connection arrives whole, or is said to be missed", in `socket.test.ts`.

**Cost.** None.
