# A stream made one named call twice

Found by an outside test of the clients.

**How it showed.** A stream with no `Idempotency-Key` charged a wallet under an ID, and repeated that call 35 s later. It charged twice.

**The cause.** Its calls got receipts of 30 s, though a stream may last for minutes.

**The fix.** They ask for kept receipts, as [those of hooks](close-hook-charges-twice.md) now do.

**The tests.** `TestTheCallsOfAHookThatStaysOwedAskForKeptReceipts` and `repeated-work.test.ts`.

**The cost.** As there.
