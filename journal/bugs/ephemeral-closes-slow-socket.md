# Ephemeral messages closed a slow listener's socket

**How it showed.** Found by an outside test of the clients. A client that read 20 KB a second of 200 was hung up on after 45 s.

**Cause.** The ping waited behind megabytes in TCP's buffers.

**Fix.** A client that has no message unhandled is also pinged after each 64 KiB, and each pong is a sign of life. To count writes that make progress would not do: the kernel wakes a writer only once much of its buffer is free, which can take over a minute. It costs a ping and a pong for each 64 KiB.

**Test.** `TestAListenerThatIsFarBehindInItsBuffersStaysConnected`.
