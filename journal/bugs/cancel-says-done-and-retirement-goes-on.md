# A cut-off datacenter confirmed a cancellation, and the retirement went on

**How it showed.** An outside test of growth began a retirement during a cut, and gave `berth dc evacuate --cancel` to the datacenter that was cut off. That succeeded. After the heal the datacenter was retired for good.

**Cause.** Each shard answered from its own copy of the record, which said "open" already. Nothing was proposed, so no majority was needed. A repeated `PUT` of a namespace was answered in the same way.

**Fix.** A shard answers once a majority has confirmed its record, and a cancellation always decides a new version: [the rule](../commands.md). A read alone lost, since a claim that a cut-off datacenter holds can still be decided after it.

**Test.** `TestACommandThatSucceedsHasDoneWhatItSays`.

**Cost.** A cancellation needs a majority, and takes five round trips.
