# A ping among broadcasts broke a client's upload

**How it showed.** Found by an outside test of the guards. A Go client sent one message of 20 MB at 1.2 MB/s while it read broadcasts, and lost its socket.

**Cause.** The node pinged among its messages. No pong can be written inside a frame, and the client's library gives up after 5 s.

**Fix.** The [pings after each 64 KiB](ephemeral-closes-slow-socket.md) are undone. Sparing a client in the middle of a message passed the outside test, but misses a ping that is already on its way.

**Test.** `TestMessagesAloneBringNoPing`.
