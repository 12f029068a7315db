# An import repeated the call of an alarm that was between tries

Found by an outside test that followed up other tests' leads.

**How it showed.** An alarm charged an account and then failed. Both actors were exported and imported, and the next try charged again, though the account had the receipt.

**The cause.** The call's key had the actor's present ID, which an import changes.

**The fix.** [An imported alarm names the actor that set it](imported-alarm-swallows-a-later-call.md). A host of an earlier release cannot make the old key, so [a migration needs new hosts](import-charges-again-on-old-hosts.md).

**The test.** `TestAMigrationKeepsActorsThatCallEachOther`. The fix has no further cost.
