# A declaration of loss can fail after some shards have saved it

**Open.** It is what [refused-declaration-destroys](bug-refused-declaration-destroys.md) left.

**How it shows.** Every shard passes the check of `berth dc declare-lost`. The datacenter then returns, and one shard hears it before it saves the declaration, and refuses. The others have saved it.
The command fails, and says that it may have taken effect. In those other shards the datacenter's actors have lost their state, and are held.

**The cause.** Each shard checks again as it saves, shards share no commit, and a declaration cannot be withdrawn.

**What a fix needs.** Once the check has passed, the saving could ignore what shards hear. The declaration would then be whole, at the price of a datacenter that has just returned, and a lost majority could still interrupt it. That has not been tried.

**Until then,** make sure that the datacenter's machines stay off before you declare it. After such a failure, stop them, keep their disks for `berth backup salvage`, and run the command again.

**Test.** `TestADeclarationThatIsRefusedAfterItsCheckIsSavedByNoShard` in `internal/shard` is expected to fail. It asks two shards in the order in which `node/declare.go` does.
