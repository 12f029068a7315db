# A socket whose messages were reordered crawled while Saves were slow

**How it showed.** Simulator seeds with cursors and a replicated kind failed with "lacks the last of its messages", 2 in 500. Nothing was lost: a socket had a backlog of over a hundred messages, and was getting through about two a second.

**Cause.** A host refused a message that had overtaken its predecessor. The refusal waited for the predecessor's Save, which took half a second. The gateway then waited for every other answer, and began again with one message.
As soon as it sent two together, they could be swapped again. Release 0.1.0 does the same. A real link keeps the order, but a retry or a wait for room does not.

**Fix.** Such a message waits aside for up to 200 ms, and is queued again once its predecessor has been handled (`sdkcore/host/early.go`). The same 500 seeds pass, and in three that had failed, gateways began again 275 times in all, down from 808.
Refusing at once, without waiting for the Save, would not have helped, since the gateway still waits for the other answers. Nor would resending only the refused ones: of a shuffled window, about two are in turn.

**Test.** "A message that has overtaken another waits a moment for its turn", in `test/transcripts/sockets.txt`.
