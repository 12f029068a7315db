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

**A short disk** was enough to bring all that about, with no old client: hosts saved no mark while their `Quota` had any limit of the disk, even a pause of a millisecond. Marks now draw on the room that fences have, for as long as the home says `takes_marks` (`shard/home/markroom.go`).
They keep no reply of over 64 bytes there. What the home takes or refuses has not changed.

| Option, only reasoned about | Why not |
|---|---|
| Always save them, as fences are | Fences fall back on one notice for any number of calls, and marks cannot. A flood of reads would use up the tolerance, and each refused Save ends a generation: reads and deletes would stop. |
| Only an actor's own credit, of 512 bytes and 32 a second | It needs no word from the home, but covers three calls in a row. |
| A second account for Saves of only receipts | It raises what a host that lies can put on a full disk. |
| Refuse the call once there is no room | As above: reads must go on when a disk is full. |
| **The home counts marks, and tells hosts when to stop** | Chosen. They get half of the rate, so that they alone pause no write. While overwrites are refused they get 2 MiB, and hooks keep at least 6 of their 8. |

That 2 MiB is counted as written, and expiry gives none back. Declared sizes move only in steps of 8 KiB, and a sleeper's marks never expire, so reads of millions of actors could otherwise fill the disk unseen. A new leader starts the count again, as it does the hooks'.
`TestAFullDiskKeepsTheMarkOfAnAnswerForAnotherHost`, its twin in `repeated-work.test.ts`, and `TestARepeatOfACallThatChangedNothingOnAFullDiskWritesNothingOnAnotherHost` on real processes show it. The test kits run the same code, and have no disk to fill.
The cost is the field, and that such a read waits for a commit on a short disk as it does on any other. A host or leader of 0.3.0 behaves as before.

**Still open.** Once half of the room for receipts is taken, or a short disk has no more room for marks, a repeat may write if it meets another host, or comes after that many other answers: 9 s at 7,000 a second. `TestARepeatOfACallThatChangedNothingWritesNothingOnAnotherHostThoughRoomIsShort` is expected to fail.
