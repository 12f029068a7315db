# A late pong cost a slow reader its last messages

**How it showed.** Found by an outside test of the guards. An actor sent 100 messages of 10 KB and closed. A client that read 25 KB/s got about 85, and 1006.

**Cause.** TCP had buffered them all, and the node hung up 30 s after the close. The client's next pong to a ping among them reset the connection.

**Fix.** The [pings after each 64 KiB](ephemeral-closes-slow-socket.md) are undone. Starting the 30 s again at each pong passed the outside test, but lets a client keep a closed socket's connection for very long.

**Test.** `TestMessagesAloneBringNoPing`.
