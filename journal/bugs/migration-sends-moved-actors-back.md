# A migration sent moved actors to their former home's successor

Found by an outside test of the operator's tools.

**How it showed.** Actors that had moved from us-east to eu-west came to the datacenter that `--home` gave for us-east. Those whose state had to stay in Europe were not restored at all.

**The cause.** A backup also has the actors that have left in the last day. Of two equal states the later file wins, and the command took the home from that file's header.

**The fix.** It goes by the home that each bundle names (`backup.EachActor`).

**The test.** `TestAMigrationKeepsActorsThatCallEachOther`. The fix costs nothing.
