# The results of awaited tasks passed the quotas

**How it showed.** Found by an outside test of quotas. With `state_bytes` of 3 MB, four tasks each waited 15 times for a result of 1 MB. The namespace stored 61 MB.

**Cause.** A step that runs asked the quota before it saved its result, and one that waits for a task did not.

**Fix.** Both go through one function. A refusal counts as a throw, so the step asks again after its back-off, and keeps its own deadline. An event needs no such check, since its sender has paid for it. It costs nothing.

**Test.** A story in `test/transcripts/tasks.txt`, for both SDKs.
