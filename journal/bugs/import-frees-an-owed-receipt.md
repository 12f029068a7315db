# An actor that was imported before its caller forgot a call that was still owed

Found by an outside test that recorded requests under faults.

**How it showed.** An alarm charged a wallet, and then kept failing for over ten minutes. Both were imported into another cluster, the wallet first. The alarm's next try charged again.

**The cause.** The wallet asked whether the alarm was still owed, was told `not_found`, and took that for a destroy.

**The fix.** Only a tombstone frees the receipt. A key that has never had an actor may yet get the one that owes the work.

**The tests.** The case "its actor is not imported yet", in `lasting_test.go` and `repeated-work.test.ts`. Their case of a destroy now has the tombstone that a gateway sends.

**The cost.** An imported actor keeps such a receipt, and asks about it every ten minutes, for as long as the caller is not imported. That is for good if the caller was destroyed in the old cluster, or is in another namespace. To create and destroy that key frees it, within one namespace.
