# In Go, a late change could be saved while the state is being encoded

**How it shows.** A tester of [the fix for writes just after a return](write-just-after-return.md) found it, on real processes and with no fault. A handler did not wait for a goroutine, which 1 ms later set a field of the typed state and put a key.
With 50,000 numbers in the state, the call succeeded and saved the field without the key, 8 times of 8. With 500 ms, or with a small state and 5 ms, it saved neither.
Before that fix it saved both, though both were late.

**Cause.** The state is encoded from the handler's own memory, which takes time, and Go cannot trap a write to that. A write through the context was late from the return, so one transaction had two ends.

**What was tried.** A call was made to fail if its state had changed and a late write had come by the end of the encoding. That mended the case above, but not one with 100 ms between the change and the `Put`.
It was not kept: any late write or send would then undo a call's timely writes, depending on when it came, and nobody repeats those of `OnClose` or `OnSleep`.
A copy of the state at the return would take time too, unless it were shallow, and that leaves out maps, slices and pointers.

**The fix.** A transaction now ends at one instant (`actor/late.go: endWith`). Writes count until the state has been encoded. If one came meanwhile the state is encoded again, and after three tries the call fails.
A stray goroutine is so cut at one point, as if its handler had returned a little later. The state is now put under the same lock as that end, which saves a write one turn at the lock.

**What is left.** A goroutine that changes the state in time, and calls `Put` much later, has half of its work saved, as it would with two `Put`s. The second half is logged. No acknowledged write is lost. The guarantees state this as a limit.
Only an API that lends no pointer escapes it, and `actor.NoState` with `Get` and `Put` is one. To remove the typed state would break nearly every Go program for the sake of a data race.

**Why nothing more is possible.** Take two runs. In one, the goroutine changes the state just before the handler returns. In the other it does so just after, before the host's next instruction. Its `Put` comes a second later in both.
The host finds the same memory in both, however fast it copies or protects it. The first change was made in time and must be saved, so the second is saved too.

**What to do.** Wait for every goroutine that uses the state. The change is a data race, so test with the race detector.

**Tests.** `TestALateChangeWhileTheStateIsEncodedIsNotSavedInPart` and `TestAWriteWhileTheStateIsEncodedIsSavedWithTheChangesBeforeIt`, which has a mutant, failed before. `TestAGoroutineThatRunsOnIsCutAtOnePoint` shows exactly what is left.
Two tests had demanded that a write or send during the encoding be late. That moment has moved, so they now make the same demands of the host's core, between the end of the transaction and the end of its call:
`TestAWriteIsLateBetweenTheEndOfItsTransactionAndOfItsCall` and `TestASendThatIsLateBeforeItsCallEndsClosesItsSocket`, with the same mutants. The Go half of the conformance story `trail` moved likewise.

**Attacked.** No new fault was found by reading. The test that moved to the host's core had lost its late alarms and its late part, and has them again.
The Go half of `trail` now writes only once its call has ended, since a program has no hook between the two instants. That test of the core is what covers the time between.

**Still open.** A Go goroutine that outlives its handler can have half of its work saved. Wait for it before returning. `TestAGoroutineThatRunsOnHasAllOfItsWorkSavedOrNone` shows it, and is expected to fail.
