# The old machines of a replaced datacenter never stopped

**How it showed.** An outside test of the operator's tools cut off a datacenter of three nodes, declared it lost, and replaced it under the same names. 40 s after the heal the old machines still took writes for an actor that ran elsewhere.

**Cause.** The others refused them as superseded, so they got no link on which to hear the declaration. And a node heeded that refusal only from a neighbour, all of which were old too.

**Fix.** It also stops once the datacenters that have not refused it are no majority (`node/occupant.go: shutOutBy`). Heeding any one lost: a single stale cache of names could then stop a sound node.

**Test.** `TestAWholeDatacenterThatWasReplacedStopsOnTheOthersWord`.

**Cost.** None.

## Earlier releases, and a minority of datacenters

That left old machines of an earlier release, which ignore the refusal, and those that reach too few datacenters.

**Fix.** Every release stops its actors when a `Renew` tells it of the declaration. So a superseded process of another datacenter that dials again after a refusal is let listen for 6 s (`node/hearing.go`).
It is sent a copy of each `Renew` for its datacenter, and nothing of its own is read. It is then refused again, so that one which heeds refusals still exits.
The first attempt failed once the upgrade was finished: the old process is then refused for its release, before anyone finds it superseded. So one of those is let listen too, if another process has its node's link.
The copies are unchanged, and a leader may be given a `Renew` twice, so they cannot harm a sound process that a stale name has made look superseded. The welcome names the first version, so the old disk's label is not raised.

**Tests.** `TestASupersededProcessThatDialsOnHearsTheDeclaration`. In a soak, `TestAReplacedDatacenterOfAnEarlierReleaseStops` runs both earlier releases beside an upgraded cluster.

**Cost.** At most one more connection for each node, while its old machine runs.

## What stays: the last datacenter

Of two nodes, the one with the lower number dials. So the last datacenter's nodes send only greetings, which they close at once, and their addresses lead to their replacements. They still stop if they run this release and most datacenters refuse them.
`TestTheLastDatacenterStopsThoughItWasReplacedAndHasAnEarlierRelease` is expected to fail. It takes about 30 s, and runs in a soak. These ways were only reasoned about:

- From the answer to a greeting, release 0.2.0 reads a refusal, a process's number, and a roster. The only roster that stops it has its node removed or its datacenter retired, which is false of the replacement.
  Rosters spread over every link and never go back, so one node that still had a link to an old machine would stop the live datacenter for good.
- The cluster could dial the address that the greeting came from, at the node's port, and let it listen there. That fails behind a proxy or NAT, and the old node's dialling back would have to be let past the cluster's floor. It is what to try next.
