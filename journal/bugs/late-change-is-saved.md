# In Go, a late change can be saved while the state is being encoded

**How it shows.** A tester of [the fix for writes just after a return](write-just-after-return.md) found it, on real processes and with no fault. A handler did not wait for a goroutine, which 1 ms later set a field of the typed state and put a key.
With 50,000 numbers in the state, the call succeeded and saved the field without the key, 8 times of 8. With 500 ms, or with a small state and 5 ms, it saved neither.
Before that fix it saved both, though both were late.

**Cause.** The state is encoded from the handler's own memory, which takes time, and Go cannot trap a write to that. A write through the context is late from the return.

**What was tried.** A call was made to fail if its state had changed and a late write had come by the end of the encoding. That mended the case above, but not one with 100 ms between the change and the `Put`.
It was not kept: any late write or send would then undo a call's timely writes, depending on when it came, and nobody repeats those of `OnClose` or `OnSleep`.
A copy of the state at the return would take time too, unless it were shallow, and that leaves out maps, slices and pointers.

**Why no fix is possible.** Take two runs. In one, the goroutine changes the state just before the handler returns. In the other it does so just after, before the host's next instruction. Its `Put` comes a second later in both.
The host finds the same memory in both, however fast it copies or protects it. The first change was made in time and must be saved, so the second is saved too.

**What to do.** Wait for every goroutine that uses the state. The change is a data race, so test with the race detector.

**Test.** `TestALateChangeWhileTheStateIsEncodedIsNotSavedInPart`, in `actor/actortest`, is expected to fail.
