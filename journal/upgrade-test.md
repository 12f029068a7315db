# Testing against the last release
<!-- topic: Knowing that it is right -->

Two builds had claimed the same protocol and could not run together, and every test had passed, because every test ran one build. The only test of versions had a dialler that played the next release, and it knew only what its author had thought of.

## Options

| Option | Verdict |
|---|---|
| Check in data folders and backups that the release wrote. | They are opaque, hold certificates that expire, and say nothing of frames or of going back. A new row of stored things would need the old binary anyway. |
| A linter for breaking changes to `.proto` files. | The break that we had was in the store's own packets, which are not protobuf. Most others are changes of meaning. |
| Two versions in the simulator. | It would need two copies of every pure package in one program, and would still leave out labels, greetings and the SDKs. |
| This tree's `dev` package starts the old binary. | It writes today's `node.json`, which the old binary refuses. Teaching it old formats would be a second implementation of the thing under test. |
| **Build the release from git's history, and let its own `berth dev` run the cluster.** | Chosen. Every file is as a user has it, and the hosts and clients are the released ones. |

The old `berth dev` starts nodes from its own path. Once it is up, the test puts a two-line script there, which runs whichever binary a link in the node's folder names.

## What runs

| Test | Does |
|---|---|
| `TestAnUpgradeFailsNoCall` | Rolls 15 nodes forward, back and forward again. Each release refills the other's wiped node, and a datacenter is cut off while they are mixed. Then it finishes, tries the old binary on a used and an empty folder, and replaces the hosts. Seventy callers on the old Go and TypeScript clients check every count, and any failed call ends the test. |
| `TestWhatEachReleaseStoredOpensWhole` | Crashes a release's whole cluster, and starts this one, with new hosts, on what is left. Then it restores the release's backup into another datacenter. |
| `TestAnOldNamespaceSurvivesALostDatacenterOnceItsStandbyIsOn` | Seeds state that old hosts wrote under old nodes, and recovers it, still with old hosts. |
| `TestAClusterGoesBackAfterNewNodesHaveRestoredALostDatacenter` | Has new nodes, still at version 1, back up, adopt and restore. The old release then goes on from that, and what it writes must reach a standby later. |
| `TestADatacenterThatWasWronglyDeclaredLostStopsAfterAnUpgrade` | Heals a cut to a datacenter that the upgrade skipped. |
| `TestNewHostsConformUnderOldNodes` | Runs twelve of the conformance suite's stories with new hosts under old nodes. |
| `TestTasksWaitForTheUpgradeAndKeepOffOldHosts` | Requires each feature and command that needs version 2 to wait for it, and runs each release's command line against the other's nodes. |
| `TestTheLastReleaseDecodesEveryMessageAndKeepsItsNewFields` | Sets every field of each of the release's 128 messages, new ones included, and has the release's own code decode and encode them. Nothing may be lost, and no field, value of an enum or kind of frame may have changed its number. It takes its list from the schema, so it covers later fields too. It says nothing of what they mean. |

The first four share one table of stored things, each row of which writes through the old release and returns its check.

A socket cannot outlive the node that it passes through, and every node is restarted. So before each step the test opens one to an actor of each shard, through a node that this step spares, and afterwards requires its attachment.
The cut fails no call either, and needs no allowance: the callers behind it use only their own actors, and the others use none there.

The first test takes about 150 s and 88,000 writes, on four cores of a machine with a load of 110. Most of that is waiting: a restarted node must keep up for 3 s before it is ready, and there are a dozen such steps, even with the datacenters side by side.

## Wrong guesses

- To notice the cut, the test first created an actor with its home behind it, and waited for a refusal. None comes: a majority can make any datacenter a home.
- Pruning the old SDK's development dependencies from the cache also removed `@opentelemetry/api`, which is both one of those and a peer.
- The roll first used this release's binary with the race detector, as all of `e2e` does. On four busy cores a new node was then paused for 161 ms of each second, far more than its two old neighbours, so it declared itself slow and never became ready.
  That is Berth working as designed, on a difference that no user has. The roll now builds both releases alike, with the same load and limits. The other tests have no datacenter of mixed nodes, and keep the detector.
- The test of the standby expected a `replicated` call to an old host to succeed. It is refused on purpose, since that host cannot pass the request on to its handler's own calls.

With the forwarding of `Renew` taken out, the wrongly declared datacenter was still serving 90 s after the heal, so that test does see the fault.
