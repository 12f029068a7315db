# First attempts passed for repeats, and outran the copy

**Found by** an outside test that checked clients' records against the promises.

**How it showed.** Calls wrote 16 MB a second, of which the copy carried about 7. None was refused, and the loss of the home took writes that had been answered 19 s earlier.

**Cause.** A pause for the copy let through every request with `repeat`. Every call from a browser has that flag, and so does each inner call of an actor that has just woken.

**Fix.** [The home's line of Saves](standby-never-catches-up.md) ended the loss, but such calls then timed out in it, in doubt. So in both SDKs a call now passes the pause only if its actor has its receipt.

**Tests.** `TestAPauseForTheCopyRefusesOnlyNewWrites` and `slowing.test.ts`.

**Cost.** During a pause, the repeat of a saved call is refused as `overloaded` if its actor is still loading.

## Slowed large writes timed out

**How it showed.** An outside test then found that, of 1,563 such calls, 88 waited over 6 s and 18 timed out in doubt. Their host had admitted them before the pause, and their Saves waited there for a turn.

**A wrong guess** was that a host must count that wait when it admits a call. A trace of the sender showed why the wait was so long.

- The slowing began only after the sender's queue had overflowed. The actors whose Saves it had dropped were then sent whole, four at a time, so the copy fell from 8 MB a second to 2, and the lag rose to 7 s with hardly any writes.
- At that lag writers get an eighth of what is copied, so the fifteen calls on the host took ten seconds. The lag then vanished, and it all began again.
- The pause came and went, since it went by the average size of the Saves in the line, and most of those were small.

**Fix.** A namespace that has outrun its copy for 0.75 s is also slowed once the queue is three quarters full, and its Saves then wait for room (`standby/send_line.go`). So none is dropped. Bulky Saves are counted apart, and a window of them sets the pause at any lag, until 100 ms after it has gone.
A wait for room during an upload was tried, and held writers for 5 s, since the Saves that follow an upload keep their room until it ends. So that wait is only while there is none.

In one run of the same case after the fix, no call waited over a second, and the lag stayed near 1 s.

**Cost.** Bulky writers that outrun the copy are refused sooner: at a lag of 0.75 s, and not of 1.5 s.

**Test.** `TestBulkyWritersThatOutrunTheCopyAreRefusedOrSoonSaved`, in `internal/shard`, had a wait of 5.6 s before. It replaces an expected failure that asked a host to refuse with no pause from its home.
