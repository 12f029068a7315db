# Ephemeral messages closed a slow listener's socket

**This bug is open.** Found by an outside test of the clients. A client that read 20 KB a second of 200 was hung up on after 45 s.

**Cause.** The ping waited behind megabytes in TCP's buffers.

**What was tried.** A ping after each 64 KiB, whose pong was a sign of life, cured it. It was undone, since it broke [clean closes](pong-resets-a-clean-close.md), [last messages](pong-cuts-off-last-messages.md) and [uploads](ping-breaks-an-upload.md). To count writes that make progress would not do: the kernel wakes a writer only once much of its buffer is free, which can take over a minute.

**Test.** `TestAListenerThatIsFarBehindInItsBuffersStaysConnected` is expected to fail.
