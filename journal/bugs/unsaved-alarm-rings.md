# An alarm could ring before its setting was saved

**How it showed.** A tester of the core showed it on separate processes. A saved alarm fell due while both followers were paused for 0.6 s, a call set another for now, and the host was killed.
On 12 of 12 actors, in each SDK, the second alarm's hook acted outside Berth for a write that was never saved, which breaks T3.

**Cause.** A `Ring` runs the actor's earliest alarm, and a host chose that among all finished calls' writes, saved or not. So a `Ring` for a saved alarm could run another, or a replacement, that was still on its way to disk.

**Fix.** A `Ring` waits at the head of the queue until all the actor's writes are saved, as a stream's parts and calls to other actors do. Both SDKs do so, and the host protocol says it. The hook therefore also sees only saved state.
The same script then had no such ring, in either SDK.

**Tests.** `TestAnAlarmDoesNotRingBeforeItsSettingIsSaved` in `internal/sdkcore/host`, with the mutant `host_rings_an_unsaved_alarm`, and "an alarm does not ring before its setting is saved" in `core.test.ts`.

**Cost.** On an actor that is being written to, each alarm and the calls behind it wait for up to two commits.
In one run with 64 callers of one actor, on a busy machine, an alarm that set itself for 20 ms later rang 104 times in 3 s on a Go host, against 134 before. No change in the rate of calls stood out from the noise.

**Attacked.** Another tester reran the case on separate processes. At `7af3364f` an unsaved alarm rang for 12 of 12 actors with each SDK, and with the fix for none.
With both SDKs, every saved alarm rang and no call stayed blocked: on an actor with 16 writers, after hooks for waking that write, with the followers paused and the leader killed, over a quota, and on disks too full for an actor to grow.
No alarm was over 0.5 s late. One that kills its hosts was still given up after two, though its hook for waking wrote. Fences were checked only in the code: no handler starts while a `Ring` waits, so the Saves that it waits for run out.
