# A host must guess whether a handler's call is a retry

**Open.** It is what [refused-inner-call-writes-twice](refused-inner-call-writes-twice.md) left. A tester who attacked that fix found it.

**The cause.** A handler's calls with one target, method and body are told apart only by their order. After one has failed, the next may be its retry or other work, and a host cannot know which.
It takes it for a retry after a refusal, and for other work after any other error.

**How it shows.**

- A handler retries after a final error such as `quota_exceeded`, or after `disk_full`, `timeout` or `"maybe"`, and that writes. Its host dies, and the next run's first call writes again.
- A handler asks a counter for a number for each of two items, and skips an item if it is refused. The first run gives A the number 1, and its host dies. In the second, A's call is refused, and B's gets the 1 from the receipt.
  That was shown on real processes in both SDKs, and **is new with the fix**. The fix was kept, since to retry after overload is far more common than to skip one of several identical calls.
- By reading, and also new: `overloaded` or `unavailable` can, rarely, follow a run of the other handler. If its own calls are then undone, a retry is told from their receipts that they succeeded.

**What was tried.** Taking the call after nearly every `"no"` for a retry mended the first case, but for `"maybe"`. It gave the third with no fault at all, and was undone.
Only the handler knows what it means, so a full fix needs a way for it to name its calls, which the SDKs lack. An ID in the body does the same, if the target recognizes it.

**Test.** `TestARunThatRetriesPastAQuotaWritesUnderTheSameKeyAsOneThatNeedNot`, in `internal/sdkcore/host`, is expected to fail.
