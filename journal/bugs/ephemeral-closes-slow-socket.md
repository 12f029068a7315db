# Ephemeral messages closed a slow listener's socket

**This bug is partly fixed.** Found by an outside test of the clients. A client that read 20 KB a second of 200 was hung up on after 45 s.

**Cause.** The ping waited behind megabytes in TCP's buffers.

**What was tried.** A ping after each 64 KiB, whose pong was a sign of life, cured it. It was undone, since it broke [clean closes](pong-resets-a-clean-close.md), [last messages](pong-cuts-off-last-messages.md) and [uploads](ping-breaks-an-upload.md). To count writes that make progress would not do: the kernel wakes a writer only once much of its buffer is free, which can take over a minute.

`TCP_NOTSENT_LOWAT` would keep the buffer short, but a slow client would then have less time for its last messages.

**Fix.** On Linux the node asks TCP. If bytes were waiting for the client's window at one check, and more have been acknowledged by the next, the client is reading (`httpapi/draining.go`). Nothing more is sent, so none of those three can return.

**What stays.** The node cannot see a client read what a proxy, or the client's own machine, has already taken.

**Cost.** A system call for each socket every 15 s. A listener that freezes while it is behind is dropped up to 45 s later than before.

**Tests.** `TestAListenerWhosePingWaitsInTheSendBufferStaysWhileItReads`, `TestSendingShowsAPeerThatIsBehindAndThenReads`. `TestAListenerThatIsFarBehindInItsBuffersStaysConnected` shows what stays, and is expected to fail.
