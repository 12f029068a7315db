# A late pong turned a clean close into 1006

**How it showed.** Found by an outside test of the guards. A client closed with 1 MB unread, and often got 1006, though its message had been handled.

**Cause.** It answered the pings among those messages after the node had echoed its close and hung up. TCP reset the connection, and dropped the echo.

**Fix.** The [pings after each 64 KiB](ephemeral-closes-slow-socket.md) are undone. Ending only the node's side, and reading on, passed the outside test. But a proxy may hang up all the same.

**Test.** `TestMessagesAloneBringNoPing`.
