# The cluster's version
<!-- topic: Exposing it, and operating it -->

## The problem

`fd41856e` was the first release, and the next one changes frames and records almost everywhere. Nothing had ever been upgraded. The only rule was a comment that said when to raise the protocol's number,
and it had already been broken: `5c8ac239` and `fd41856e`, a day apart, both said protocol 7 and folder 5. In a roll from one to the other, the first new node of each datacenter never became ready, and logged only "dropped a packet that is malformed".

A number for each connection is not enough either. A record that a new leader writes is replicated to an old follower, which may lead next. So the question is not what this peer understands, but whether an old binary can ever again see this data.

## What was built

A cluster has a version. Each node keeps two numbers in its label:

| | Means | Rises when |
|---|---|---|
| The floor | A release below it can neither open this folder nor link with this node. | `finish` has seen the new release on every node. |
| The active version | Commands may turn on what it adds. | `finish` has seen the floor on every node. |

Both travel in the greeting and in `Status`, and a node takes the highest. `finish` raises only its own node's numbers, and polls until the others have followed. It needs no new kind of frame, no table and no step in a shard, so the simulator has nothing new to model.
A node on an old or empty disk saves its peer's floor before it reads the link's first frame. With 15 nodes on a busy machine, the command and a status after it took under 3 s.

Only commands ask for the version. If shards asked too, a node that had yet to hear would disobey a decision that the others had made.

## Options that lost

| Option | Why not |
|---|---|
| Shard 0 decides the version under a key, as it decides a namespace. This was the design's. | Consensus chooses between rival values, and there are none: the number only rises, and `finish` has just heard from every node, which is more than a majority. The key would have needed a claim, a feed to nodes and a rule for disks that go back. A node must also know its floor before its store has a leader, so the label was needed anyway. |
| One number. | The first node to rise would allow new data while another's folder still admitted the old binary. That node could crash, go back, and replay a log that it cannot read. |
| Finish by itself, once every node is new. | The last restart would then be the point of no return. A bad release often shows hours later. |
| A flag for each feature. | Every mixture would need its test. Releases are in one order, so a number is enough. |
| `--create` writes the new format, and that is how a new cluster starts at version 2. | Since floors spread, one wiped node that was wrongly given `--create` during a roll would raise every new node, which would drop its links to the old ones. Shards would lose their majorities, with no way back. So every empty folder gets format 5, and `berth init` writes `founded_at_version` in the configuration. An old cluster's files lack it. |
| Refuse every old node after `finish`. | `finish` skips a datacenter that was declared lost. If that was only cut off, it returns on the old binary, and stops its actors only when it hears of the declaration. With no link they would run beside the adopted ones for ever. So its nodes get a connection that carries `Renew` one way and nothing else. |
| Give that datacenter an ordinary link. | The mesh would relay through nodes that drop the frames which they do not know, and a replacement that was started on the old binary would join. |

## What the design missed

- It listed four files that must gain no field before `finish`. There is a fifth: `blocked.json` holds whole namespace records as JSON, and the old binary refuses an unknown field. So a namespace's standby cannot even be set to "off" until then.
- It had the greeting carry the folder's format. A dialler makes its `Hello` before it waits to dial again, so that can be stale. The dialler drops a connection if its floor has risen since.
- Links that are already open have to be closed when the floor rises, under the same lock as admits new ones.
- A test that plays a node and states no versions is now taken for the first release. Several had to say that they are not.

## For later versions

If datacenters can be added, the `Renew` that `node/outdated.go` forwards must have its lists cut to the founders' length. The first release ignores a declaration of any other length.

## Attacked

All in vain, with the tests in `test/e2e/upgrade_faults_test.go`:

- The coordinator was killed as soon as its own label had risen. The version stayed off, and a second `finish` worked. Disks from before it, and empty ones, then took the version up.
- Nodes of both releases were added and removed while mixed, and a new one after `finish`. The old release read the roster that the new one wrote, and `finish` named an old node that had been added.
- A datacenter's disks went back under new nodes, and the cluster then returned to the old release. One actor had been told of the loss by then, and one had not. Each was told once, and its later writes reached a standby.

From reading: a lost datacenter that is refilled with the old release after `finish` never joins, as intended, but the status does not name its release as the reason.
