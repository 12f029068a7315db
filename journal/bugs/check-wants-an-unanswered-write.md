# The simulator wanted a backup to have a write that a failover had left behind

**How it showed.** `TestFailoverWithMixedFeatures`, seed 887510431432704002 on `65526d5c`: "stale backup: the agent counts 5, and had saved 6".

**The cause.** The check was wrong. The agent's home was cut off at 14.9 s, and saved the sixth write at 16.7 s. That never reached a second datacenter, so its answer never left the host. The agent failed over with five writes, as it may, and a backup of its new home had those.
The check held a backup to every write that had been *saved*, unless some disk had lost data.

**The fix.** It holds a backup to every write that has been saved since the agent last failed over, and to every count that a result, a part or a call has ever let out. For an agent that has not failed over, that is as before.

**Test.** The seed, in `TestSeedsThatOnceFailed`.
