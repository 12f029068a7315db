# A declaration of loss could be refused after some shards had saved it

It is what [refused-declaration-destroys](refused-declaration-destroys.md) left.

**How it showed.** Every shard passed the check of `berth dc declare-lost`. The datacenter then returned, and one shard heard it before it saved the declaration, and refused. The others had saved it.

**The cause.** Each shard checked again as it saved, shards share no commit, and a declaration cannot be withdrawn.

**The fix.** The last look at the links decides. A shard's check gives the number that it would save, and the second step saves exactly that, whoever hears the datacenter by then (`shard/directory/declare.go`).
So no shard refuses once any may have saved, and a late repeat cannot reach a replacement. The saving begins only if 2 s of the request's time are left (`node/declare.go`).
A datacenter that returns between the two steps is stopped, as it would be had it returned a moment later. Its disks are untouched, and `berth backup salvage` reads them.

**Tests.** `TestADeclarationThatHasPassedItsCheckIsSavedByEveryShard` and `TestALateRepeatOfADeclarationSparesTheReplacement` in `internal/shard`. The first replaces the test that showed the bug, which asked in the old way, and demands more: that every shard saves.
The simulator and the other tests of declarations now take both steps too.

**Cost.** The check has 8 s, and not 10. `Request`, `Ask`, `Reply` and `Answer` carry the number.

**Limit.** A node that dies, or a shard with no leader, can still interrupt the saving. That is no refusal: the command says that some shards may have gone ahead, and running it again finishes it.

The replaced test and the changed helpers were checked independently, and are as strict as before.
