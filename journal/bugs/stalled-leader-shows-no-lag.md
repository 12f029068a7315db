# A stalled leader goes on showing that its standby is up to date

**How it showed.** At a load average of 200, `TestAnOldNamespaceSurvivesALostDatacenterOnceItsStandbyIsOn` wrote to a new actor, waited until the lag was less than the time since that write, and destroyed the home. The actor came back empty, and was told so.

**Cause.** The status reads the figures that each leader last published. Those are up to 250 ms old, the lag in them is up to 250 ms older still, and a leader that has stalled publishes none.
So the first status after a write could show the lag of 0 from before it. We found this by reading: the run kept no logs of the nodes, and did not record the time of the write.

**Fix.** Once a leader's figures are over 500 ms old, the excess is added to its lag, in the status and the metrics. The lag is then never more than a second too low, and the reference says so.
The test was wrong to take it as exact. It now allows for that second, and still demands every write.

Adding the whole age would have made an idle cluster show a lag that wanders between 0 and 500 ms.

**Test.** `TestTheLagOfAStalledLeaderGrows`.

**A second reading.** The test is as strict as the reference allows. The sender cannot have missed the write. A scan passes over a placement that is only reserved, but it begins once all earlier writes are durable, a Save follows the start of its placement in the log, and any later Save queues its actor.
The watermark waits for every queued actor, listed or not. One other cause is not ruled out: the status leaves out a shard that is between leaders, and so shows the lag of the rest.
