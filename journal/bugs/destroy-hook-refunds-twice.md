# A destroy's hook paid its refund twice

Found by an outside test of the clients.

**How it showed.** A shard's leader was killed during the hook, so the destroy failed. Its repeat 40 s later paid again.

**The cause.** The hook's calls got receipts of 30 s.

**The fix.** That of [close-hook-charges-twice](close-hook-charges-twice.md).

**The tests.** `TestTheCallsOfAHookThatStaysOwedAskForKeptReceipts`.

**The cost.** As there.
