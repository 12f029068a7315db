# A call that was answered with its handler's failure was then saved

**How it showed.** An outside test of the core found it, with no fault. Handlers failed once, after about 2.4 s or at their deadline, and worked afterwards. Some callers got `actor_error` or `actor_timeout`, which mean that nothing was saved, and the write was there.

**Cause.** A gateway repeats a slow call. A repeat that arrived just after the failure ran the handler again, while the failure was on its way to the caller. Only successes and `disk_full` had fences. The error did say `"maybe"`.

**Fix.** A final failure is treated as a read is. If its call has been repeated, it waits for a fence. Otherwise it says `unsaved`, so whoever has repeated it meanwhile waits for that repeat.
With a fence it also says `ends_doubt`, so its caller now hears `"no"`. The TypeScript client's second request over HTTP follows the same rule.

**What lost.** To save the error as a receipt. A caller's own retry under the same key would then get the failure for ten minutes.

**Tests.** `TestNoAttemptWritesAfterARepeatHasFailed`, `TestAFailureWithAFenceIsCertainThoughARepeatIsOnItsWay`, and the last two of `fence.test.ts`.

**Cost.** A failure that has taken over a second, or is a browser's call, waits for one commit. No field is new, and older nodes and clients obey both. A host of an earlier release keeps the bug.
