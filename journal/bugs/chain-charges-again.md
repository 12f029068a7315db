# A call at the end of a chain took effect again after a long gap

Found by an outside test of repeated work. An alarm called an order, which called its stock and then a busy wallet. The work then failed, and for 11 minutes later tries failed between the two calls. The wallet was then charged again, with no error. It showed in 8 of 8 cases, in both SDKs, and 0.2.0 has it too.

**The cause.** The alarm had one note for its call. The stock's renewed receipt made the order's reply say that receipts were kept, so the note was refreshed while the wallet's receipt expired.

**The fix.** Notes are gone. Every call in the chain names the alarm, and [its receipt lasts until that is over](../repeated-work.md), which also has the cost.

**The tests.** `TestAChainThatKeepsFailingBetweenTwoCallsChargesOnce`, and its like in `repeated-work.test.ts`.

**Ended** in 0.4.0, whose nodes [refuse such nodes and hosts](../one-predecessor.md). Until then a call whose name one of 0.2.0 had dropped was remembered for only 10 minutes.
