# A call that had joined its line twice crashed its node

**How it showed.** In a review of [the fix for a late reply](late-reply-crashed-a-gateway.md). A test then ended with a nil pointer.

**Cause.** A call that leaves a line from the middle stays listed until its turn. If a replicated call left to wait for its copy, and was then repeated, it was listed twice.
If its turn came with less than half of its time left, both entries were set aside to be refused, and the second refusal found a request that had been dropped.

**Fix.** Only a call that is still waiting is refused. Taking the first entry out would cost a search of up to 8,192 for each such call.

**Test.** `TestACallThatJoinedItsLineTwiceIsRefusedOnce`.
