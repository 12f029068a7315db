# The status hid the lag of a shard that changed its leader

**How it showed.** By reading, after a test had destroyed a home too soon. An operator who waits for "up to date" could have done the same.

**Causes.** There were two, one after the other in each election.

- The status took the largest lag of the leaders that reported. A shard with no leader, or whose leader's node did not answer, counted for nothing.
- A new leader worked out its lag only at its first tick, and its first figures, which stand for a quarter of a second, said 0. In the test the true lag was 15 s.

**Fix.** A shard whose latest leader gives no figure is counted in `unknown_shards`. The command and the console then say that the lag is unknown, and `lag_seconds` is at least 3, so a script that waits for a small one goes on waiting.
Leaving `lag_seconds` out would have read as 0 in Go. A leader now takes its lag from the saved watermark as its term begins.

**Tests.** `TestAShardBetweenLeadersIsNotUpToDate` and `TestANewLeaderReportsTheLagThatItInherits`.
