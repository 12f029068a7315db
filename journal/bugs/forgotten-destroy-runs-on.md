# A destroyed actor runs again if its destroy is forgotten

**This bug is open.** A reading of the documents and the journal found it [written down as a limit](../../docs/guarantees.md). A destroyed actor runs again if its home and another datacenter lose the destroy while a third is away, or if a lone datacenter's disks go back.

**Cause.** A home that rejoins goes by those who answer, and none of them remembers the destroy.

**Why no design avoids it.** Each case has a twin with no destroy, in which Berth has promised to serve.

- *A lone datacenter.* In one run it destroys the actor, every process stops, and the disks go back to before the destroy. In the other the power fails at that earlier moment. Disks and processes are then the same, and a power cut must need no operator.
- *Five datacenters.* In one run a, b and e decide the destroy while c and d are cut off, as a majority must be able to. Then a and b go back to disks from before that, and e is away.
  In the other, a and b only lose power at that earlier moment. Nobody in reach can tell the two apart.

To wait for e closes the second case, and Berth does so while a and b are both rejoining. What is left needs b to have rejoined first, or to serve without knowing that it forgot.
The twin is then one power cut with one datacenter down, after which a shard must serve. So [the guarantees](../../docs/guarantees.md) assume both cases away.

**Test.** `TestADestroyOutlastsALoneDatacentersRollback` shows it, and is expected to fail.
