# A call at the end of a chain takes effect again after a long gap

**This bug is open.** Found by an outside test of repeated work. An alarm called an order, which called its stock and then a busy wallet. The work then failed, and for 11 minutes later tries failed between the two calls. The wallet was then charged again, with no error. It showed in 8 of 8 cases, in both SDKs, and 0.2.0 has it too.

**Cause,** by reading only. The stock's renewed receipt makes the order's reply say that receipts were kept (`effectToTell`). So `noteResult` refreshes the alarm's note while the wallet's receipt expires.

**Left to try.** Refresh a note only if every call behind it was renewed, which needs the actor in the middle to know what its earlier runs sent.

**Test.** None yet.
