# A cut-off datacenter said that another may be switched off

**How it showed.** An outside test of growth cancelled an evacuation during a cut, and repeated it at the datacenter that was cut off. The command said "It may be switched off" of a datacenter that ran actors.

**Cause.** The shards answered from their own records, and the command took its end from a status with only those records in it.

**Fix.** An evacuation decides a new version in each shard, and ends only once a majority's records say "emptied": [the rule](../commands.md).

**Test.** `TestACommandThatSucceedsHasDoneWhatItSays`.

**Cost.** While it waits, the command reads each shard's record from a majority every 5 s.
