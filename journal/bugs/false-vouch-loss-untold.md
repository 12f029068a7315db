# After a false vouch, a moved actor lost writes and was not told

**How it showed.** An operator vouched that no disk of a cut-off datacenter was old, and was wrong. An actor that had moved away then ran there too, and took writes.
At the heal that copy was dropped, and the true copy was never told. The audit's scenario `vouch 4` showed it twice.

**Cause.** The old home reported its loss to the actors that it had. This one's true home had lost nothing.

**Fix.** The record of an actor's last Save says whether that was made on an operator's word. A move clears that, since it takes the writes along. If the home hears that such an actor has left, it reports a late loss that names the actor (`shard/home/secondcopy.go`).
Every datacenter hears of it, and the true home stops the actor and marks its state as older, as for any late loss. The binding then carries that the actor was told, so that its next home does not tell it again.
Every Grant lists the late losses, so a shard names at most 256 actors. Beyond that one loss covers all that had left the old home, including those that lost nothing.

The second copy still runs until the heal, and its writes are not kept. Nothing in the cut-off datacenter can know that the operator is wrong.

**Tests.** `TestAnActorIsToldOfTheWritesThatASecondCopyLost`, `TestARunningActorIsToldOnceOfItsSecondCopy` and `TestAnActorThatMovesAfterATrueVouchIsToldNothing` in `internal/shard`.

**Cost.** Two more reads in the old home for each move. New fields in `Loss` and `Binding`. About 60 bytes in every Grant, for good, for each actor that is named.
