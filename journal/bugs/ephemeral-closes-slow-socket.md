# Ephemeral messages closed a slow listener's socket

**This bug is partly fixed.** Found by an outside test of the clients. A client that read 20 KB a second of 200 was hung up on after 45 s.

**Cause.** The ping waited behind megabytes in TCP's buffers.

**What was tried.** A ping after each 64 KiB, whose pong was a sign of life, cured it. It was undone, since it broke [clean closes](pong-resets-a-clean-close.md), [last messages](pong-cuts-off-last-messages.md) and [uploads](ping-breaks-an-upload.md). To count writes that make progress would not do: the kernel wakes a writer only once much of its buffer is free, which can take over a minute.

`TCP_NOTSENT_LOWAT` would keep the buffer short, but a slow client would then have less time for its last messages.

**Fix.** On Linux the node asks TCP. If bytes were waiting for the client's window at one check, and more have been acknowledged by the next, the client is reading (`httpapi/draining.go`). Nothing more is sent, so none of those three can return.

**What stays.** The node cannot see a client read what a proxy, or the client's own machine, has already taken. The outside test's own case passes: its socket is open after 110 s.

A longer wait for the pong was built, of a second for each 8 KB written since the last one. It sends nothing more, and the test below passed. But until it reaches the ping, such a client looks just like a dead one behind a proxy.
With 200 KB a second of messages, a client that answered nothing was dropped after 393 s, and not 45 s. With 20 KB it was 53 s. Clients vanish far more often than they fall minutes behind, and a slow one can reconnect, so it was taken out.
The next thing to try is for the SDKs to send a sign of life as they read. It must not follow the node's close, or it would [cut off last messages](pong-cuts-off-last-messages.md).

**Cost.** A system call for each socket every 15 s. A listener that freezes while it is behind is dropped up to 45 s later than before.

**Tests.** `TestAListenerWhosePingWaitsInTheSendBufferStaysWhileItReads`, `TestSendingShowsAPeerThatIsBehindAndThenReads`. `TestAListenerThatIsFarBehindInItsBuffersStaysConnected` shows what stays, and is expected to fail.
