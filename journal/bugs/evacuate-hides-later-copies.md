# An emptied datacenter did not count the copies that it took later

**How it showed.** An outside test of growth evacuated a datacenter, gave a namespace a list that left it the only standby, and repeated the command. That warned of no copies. With the datacenter off, all 20 actors' calls failed.

**Cause.** Counting stopped once the datacenter was emptied, and a new copy did not start it again.

**Fix.** A copy starts another count, and so does a repeated command (`shard/evacuation/evacuation.go: start`). The command waits while the status says `counting`.

**Test.** `TestAnEmptiedDatacenterCountsTheCopiesThatItTakesLater`.

**Cost.** An evacuated datacenter that is a busy standby keeps counting, with up to a tenth of its leaders' time. It runs no actors.
