# The old machines of a replaced datacenter never stopped

**How it showed.** An outside test of the operator's tools cut off a datacenter of three nodes, declared it lost, and replaced it under the same names. 40 s after the heal the old machines still took writes for an actor that ran elsewhere.

**Cause.** The others refused them as superseded, so they got no link on which to hear the declaration. And a node heeded that refusal only from a neighbour, all of which were old too.

**Fix.** It also stops once the datacenters that have not refused it are no majority (`node/occupant.go: shutOutBy`). Heeding any one lost: a single stale cache of names could then stop a sound node.

**Test.** `TestAWholeDatacenterThatWasReplacedStopsOnTheOthersWord`.

**Cost.** None. The old machines must themselves run this release.

**Why an earlier release cannot be stopped.** The old machines' addresses lead to their replacements, so the cluster can only answer what they send. Those of the last datacenter send only greetings, which they close at once.
From the answer to a greeting, release 0.2.0 reads a refusal, which it ignores unless it comes from a neighbour, a process's number, and a roster. The only roster that stops it has its node removed or its datacenter retired.
That would be false of the replacement, which has the same names. Rosters spread over every link and never go back, so one node that still had a link to an old machine would stop the live datacenter for good. It was not built.
