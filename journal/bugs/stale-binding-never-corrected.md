# A missed decision stayed missing while its maker was down

**How it showed.** A datacenter was cut off while an actor moved or was destroyed, and came back after the old home had gone down. Its calls failed, and its lookups returned the destroyed ID, for as long as that home was down.

**The cause.** A decision is only in the feed of the datacenter that made it, and nothing else brought it to one that had missed it.

**The fix.** Every shard already logs each decision that it learns, for rejoins. A shard now counts a position in a peer's log as read only once every feed is complete up to the time at which it heard of that position.
If that has not happened after 2.5 s, it surveys the peer's log from the last such position (`shard/directory/changelog.go: followLogs`). That corrects calls, lookups and listings alike, in about 3.5 s.

Asking a majority for each request whose home is silent lost. It costs every such request a round trip, and mends neither listings nor lookups of a key whose create was missed.

**The tests.** `TestALookupForgetsADestroyedActorWhileItsHomeIsAway` and `TestAMissedCreateIsLearnedWithinSecondsWhileItsMakerIsAway` in `internal/shard`, the second with a mutant,
and `TestACallFindsAnActorThatLeftADatacenterWhichIsNowDown` in the soak.

**The cost.** While a datacenter is silent, each shard reads its other peers' new decisions every 3 s or so, and so gets each decision once from every peer. With no decisions it sends nothing more.
Each seat has one more number on disk. A shard whose disks take no new keys does not catch up in this way.

**A test that it had weakened.** Catching up let `TestTheTargetOfAMoveLearnsOfItWhenTheOldHomeIsLost` pass with no survey after the declaration, and its three mutants had been made to turn that off too.
An independent check restored both: the test now loses every survey until the declaration, and the mutants are as they were.
