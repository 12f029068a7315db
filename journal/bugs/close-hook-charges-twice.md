# A socket's close hook charged twice

Found by an outside test that built a product from the documents.

**How it showed.** The hook charged a wallet, and its host was killed before it ended. When a host came back 40 s later, the hook charged again.

**The cause.** A close stays owed until its hook has run, but that hook's calls got the receipts of 30 s that suit a message. So did those of the hooks for a destroy, for waking and for lost state.

**The fix.** They all ask for kept receipts. After a longer absence, [a note](../repeated-work.md) keeps the call from being made again.

**The tests.** `TestTheCallsOfAHookThatStaysOwedAskForKeptReceipts` and `repeated-work.test.ts`.

**The cost.** The targets of those hooks keep their replies twenty times as long, and copy them to the standby.
