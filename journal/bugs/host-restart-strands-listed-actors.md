# A host's restart let a list strand its actors

Found by an outside test of the operator's tools. A namespace's list named only datacenters with no host, so its actors stayed and served. When the home's host restarted, all 12 left and answered `no_host`.

The cause, the fix and the test are those of [the same bug in an evacuation](host-restart-strands-evacuees.md).
