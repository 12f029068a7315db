# An evacuation was reported as cancelled when its node restarted

**How it showed.** An outside test of growth restarted the node that `berth dc evacuate --url` asked. The command failed with "has been cancelled", and the evacuation went on.

**Cause.** It took a status with no evacuation for a cancellation. A node with no links and no leader gives such a status.

**Fix.** Only a majority's record says that it is cancelled (`ops/cli/evacuate.go: followEvacuation`). See [the rule](../commands.md).

**Test.** `TestAStatusWithNoLeaderDoesNotEndAnEvacuation`.

**Cost.** The fields `begun` and `emptied`.
