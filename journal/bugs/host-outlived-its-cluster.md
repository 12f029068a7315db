# A host that outlived its cluster made the next one's calls time out

**How it showed.** `TestADatabaseOutlastsEachFault` deletes its cluster, makes another at the same addresses, and restores a backup. One actor then timed out on every call, while the status showed no problem.
The test had left its old hosts running, as anyone might who deletes the folder of `berth dev`. Any kind did the same, in both languages.

**Cause.** Nothing told a host that the cluster was another. It keeps the highest term and session that it has seen, and ignores a leader whose are lower. Its heartbeats still got it actors.

**Fix.** `Welcome` has the cluster's ID. A host does not use a node of another cluster than its first, and logs that it must be restarted. It already treated another datacenter so. Hosts of release 0.1.0 behave as before.

**Test.** `TestAHostThatOutlivesItsClusterTakesNoActors`. With its steps, both languages' calls timed out before. The test that first failed is unchanged.
