# A key that was withdrawn beside another change of the keys stayed trusted

**How it showed.** A review of the fix for [unlisted nodes](added-node-goes-unlisted.md) found it on a real cluster. Two `berth token key withdraw` and one `berth token key new` ran at once on one folder, and all succeeded.
In 3 of 23 rounds a node still took the tokens of a withdrawn key, and in 5 it refused those of the new one. With the commands in turn, 8 rounds of 8 were right.

**Cause.** Each command read `token-keys.json`, changed it and wrote it back.

**Fix.** They lock the folder for that (`ops/provision/tokens.go: ChangeKeys`). `berth node add` holds the same lock while it copies the keys into a new node's folder. All 15 rounds were then right.

**Test.** `TestKeysThatAreWithdrawnAtOnceAllGo`, which failed 5 times in 5 without the lock.

**Cost.** None.

**Attacked.** A tester ran three withdrawals, two new keys and a withdrawal that must fail, all at once, on a running cluster's folder. The list of keys was right in 6 rounds of 6.
