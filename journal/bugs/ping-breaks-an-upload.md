# A ping among broadcasts broke a client's upload

**How it showed.** Found by an outside test of the guards. A Go client sent one message of 20 MB at 1.2 MB/s while it read broadcasts, and lost its socket.

**Cause.** The node pings after each 64 KiB that it writes. It spared a client with unhandled messages, but not one whose message was still arriving. No pong can be written inside a frame, and the client's library gives up after 5 s.

**Fix.** It spares that one too. The time allowed for a message already bounds its silence. A ping that is on its way as the upload begins can still meet it.

**Test.** `TestAClientIsNotPingedInTheMiddleOfItsMessage`.
