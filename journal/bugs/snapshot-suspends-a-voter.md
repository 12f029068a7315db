# Three tests took a node away while another might not be voting

**How it showed.** On a loaded machine, `TestWritesThatWereSetAsideCanBeRestored` failed once in CI and once in 19 further runs. After it had copied one node's disk and killed another, every shard waited for the killed one.

**Cause.** The tests were wrong. A node is frozen while its disk is copied. If it is absent for 5 s it is suspended, and the shards then [rightly wait](../missing-voters.md) for either of the two voters that are left.
The failed runs kept no logs. With the node frozen until it was suspended, the test failed with the same refusal. A freeze of 4 s was not enough.

**Fix.** This test, `TestAnOldDiskCannotOutvoteTheTruth` and `TestAThawedNodeDoesNotVouchForAnOldDisk` now wait after the copy until all nodes are ready and every shard has three voters. The first then passed with that freeze.
Nothing that they require has changed, which was checked independently.
