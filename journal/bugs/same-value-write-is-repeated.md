# The repeat of a call that changed nothing undid a later write

Found by an outside test of the clients.

**How it showed.** Ann set a title to the value that it had, with an `Idempotency-Key`. Bob changed it. Her request was delivered again, and his write was gone.

**The cause.** A call got a receipt only if it changed some bytes. An equal typed state is not written, and SQLite dirties no page for an equal row. No host can tell such a call from a read.

**The fix.** A success that writes nothing leaves a mark with its reply, if its caller chose its key. A repeat still runs. If it would write, it saves nothing and gets the first reply, or `idempotency_key_reused` if that was over 1 KiB.
A plain receipt is simpler, and lost: reads are documented to leave their key unused, so a program that polls under one key would have got old answers in silence.

**The tests.** `TestARepeatOfACallThatChangedNothingUndoesNoLaterWrite` and `repeated-work.test.ts`.

**The cost.** A read under its caller's own key waits for a commit. While the disk or the receipts' quota is full it leaves no mark, since reads must go on.
