# A node denied a namespace of which it had yet to hear

A node that had not heard of a new namespace answered with 404 `unknown_namespace`, which is not retryable. A new origin got 403 in the same way. Nothing had run, and no data was lost.

**How it showed.** A tester of the clients created a namespace while one datacenter was cut off. That datacenter denied it for all of the cut, and for about 0.5 s after it. `berth namespace create` does name such a datacenter.
A node that was frozen only during the create denied it for a second afterwards, and the command did not name that.

**Cause.** A node answers from its own copy of the records, and asks for news once a second. Nothing told it how old that copy might be.

**What was tried first.** The refusal was made retryable [while the node knows that it is not current](thawed-node-denies-new-namespace.md). That covers one node that is paused for over 5 s.
A later tester paused two or three together. The first to go on became current with no neighbour to tell it of the record, and denied the namespace for 80 to 310 ms, in four runs of six. The bug then stayed open.

**Fix.** A final "no" needs a lease. A node may give one for 3 s from when it had all the records of a majority of the datacenters, and otherwise says `unavailable`.
A command that adds a namespace or an origin returns only once a majority has had the record for 3.15 s. Any two majorities meet, so no final refusal follows an acknowledged addition.

| Where the lease comes from | Cost | |
|---|---|---|
| Each node asks shard 0 in every datacenter, once a second | With 9 datacenters of 40 nodes, 2,880 more questions a second, all over the wide area. Each leader answers 360 in place of 40, and each answer waits for a commit. | This was the design, and its prototype worked. |
| A node asks a majority when it is about to refuse | Nothing while idle. But the check of a request cannot wait, so the first mistyped name after a quiet spell would get 503 in place of 404. | Not built. |
| **The freshness leases that shard 0 holds anyway** | No new message, and 6 bytes more in the answer that a node gets each second from its own datacenter. | Chosen. |

Every datacenter puts every record in its feed, and a leader takes a freshness lease only when it has all of that feed. So the leases already say how recently the shard had all that a majority had (`directory/namespace.go: Staleness`).
The first version also counted leases that had lapsed, by their age. But a leader that was deposed long ago grants leases of no length, and those looked 2 s old. Only a lease that still holds counts.

**Beside the last release.** The other datacenters need only grant leases, as they always have. A node whose own shard 0 has an old leader gets no staleness, and believes that leader as before.
An old node does not wait after a create. So the promise holds once every node runs the new binary, and nothing is worse until then.

**What it costs.** Such a command takes 3.15 s longer. In a minority, or while its shard 0 has no leader, a node answers a mistyped name with `unavailable`, and asks its shard four times a second.

**Tests.** `TestACutOffDatacenterDoesNotDenyANewNamespace` in `e2e`, `TestAShardThatLacksARecordSaysHowStaleItIs` in `internal/shard`, and those in `internal/node/admin/namespace_test.go`.

**Attacked.** In vain, by reading only, with short leases, a lost datacenter that still grants them, and a confirming one that loses its disks. During an upgrade the rule holds only if the node that takes the command, and the leader of shard 0 where the caller is, are both new.
