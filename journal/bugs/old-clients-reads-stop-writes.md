# Reads used up the room for receipts, and writes were refused

Found by an outside test of upgrades. The fix of [another bug](same-value-write-is-repeated.md) had bred it.

**How it showed.** TypeScript clients of 0.2.0 only read, over HTTP. Some minutes after the hosts were upgraded, the namespace's writes failed with `quota_exceeded`.

**The cause.** That client gives every call an `Idempotency-Key`, and does not say that it made the key itself. So each read left a mark with its reply for ten minutes. Reads stopped that only at the limit, which is where writes are refused. Any client that keys its reads would do the same.

**The fix.** A home tells hosts how much of the limit is left. Marks keep no long replies once a quarter is taken, and are not left once half is. The same holds for a host's own limit. A node of 0.2.0 says nothing, so no marks are left under it.
To know the old client's keys by their form would have helped only that client. To stop at the three quarters of which hosts were already told would have left writes little, and kept the home waking sleepers.

**The tests.** `TestReadsLeaveHalfOfTheRoomForReceiptsToWrites` and `repeated-work.test.ts`.

**The cost.** The field `receipt_room`. From half of the limit, and not only at it, the repeat of a call that changed nothing may write.

**In memory.** That cost is the other bug again, and the clients that showed this one can keep a namespace at half for as long as they read. So a host now remembers what it does not save (`recent.go`, `recent.ts`): at least its latest 65,536 marks and 4 MiB of replies, and at most twice that, for ten minutes.
That takes no room from writes, needs no commit, outlasts sleep, and works on a full disk and under an old leader.
A saved mark is lost with the writes that its reply shows, and one in memory is not. So it is added only as the reply leaves, and after a loss of state only the same generation, or [one that goes on from it](sleep-forgets-an-unsaved-answer.md), uses it.
`TestARepeatOfACallThatChangedNothingWritesNothingThoughRoomIsShort` and its twin in `repeated-work.test.ts` failed before. Both test kits forget that memory at a crash.

To refuse such a call when it cannot be marked would close the bug, and stop all the reads of those clients. To refuse every keyed write that might be a forgotten repeat would stop the writes.

**Still open.** A repeat may write if it meets another host, or comes after that many other answers: 9 s at 7,000 a second. `TestARepeatOfACallThatChangedNothingWritesNothingOnAnotherHostThoughRoomIsShort` is expected to fail.
