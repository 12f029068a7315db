# A destroyed actor runs again if its destroy is forgotten

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/guarantees.md). A destroyed actor runs again if its home and another datacenter lose the destroy while a third is away, or if a lone datacenter's disks go back.

**Cause.** A home that rejoins goes by those who answer, and none of them remembers the destroy.

**Left to try.** Waiting for every datacenter would close the first case. A lone datacenter, which is the test's case, has nobody to ask.

**Test.** `TestADestroyOutlastsALoneDatacentersRollback` shows it, and is expected to fail.
