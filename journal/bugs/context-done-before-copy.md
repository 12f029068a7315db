# In Go, a context was done before its reply and state had been copied

**How it showed.** A tester of [the fix for writes just after a return](write-just-after-return.md) found it, on real processes and with no fault. A handler took a buffer from a pool, and gave it back with `context.AfterFunc`, since `defer` is too early for a reply.
With 2,000 numbers in the state, 174 of 320 replies were wrong, and so were 151 of 320 acknowledged writes. None was before that fix, or if the buffer was not given back.

**Cause.** That fix made the context done as the handler returned. Whatever waited for it then ran while the state was being encoded, and before the reply was copied.

**Fix.** The context is done when the call ends, as it used to be. A write is still late from the return.

**Tests.** `TestWhatIsFreedWhenTheContextIsDoneHasBeenCopied`, with a mutant. The case on real processes now passes, also under the race detector.
`TestAWriteIsLateWhileTheStateIsEncoded` demanded that the context be done during the encoding, which was the bug. It now demands that once the call has ended.

**Cost.** None.

**Attacked.** Another tester repeated the case on separate processes, with no wrong reply or write in 640 of each. By reading, a context that is done at its deadline belongs to a call that fails, since no pause is given back after that. Nothing was found.
The changed test was wrong and is as strict: it keeps every check of a late write, and still catches its mutant.
