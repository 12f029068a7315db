# Believing a relayed frame
<!-- topic: Exposing it, and operating it -->

A node checked each link's certificate, and then believed whichever sender a frame named. It had to, for frames go round a dead link through other nodes. So one node's key could cast all five votes.

| Option | |
|---|---|
| Believe a relayed frame only while the direct link is down | A forger need only wait for a cut. Not built. |
| A key for each pair of nodes, taken from their TLS link | Cheap enough for every frame. But a node that starts during a cut has no key, and a frame for "the shard's leader" does not know which node will check it. Not built. |
| Sign with the certificate's key, and send the certificate along | Needs nothing beforehand. **Built.** |

Signing took 100 µs and checking 175 µs, with P-256 on a very busy 32-core machine (`go test ./internal/net/pki -bench Seal`). That is several times a whole call, so calls' own frames go unsigned,
and the docs say that a relay is trusted with them. Everything else is signed, any kind of frame that is added later included, and only while it passes through a third datacenter. With no dead link nothing is.
We have not measured creates under load across a relay.

The check is made where a frame enters its receiver's datacenter, since nodes of one datacenter trust each other anyway: they hold one Raft log. A datacenter that is neither end drops an unsealed frame,
or a forger could have it sealed, or passed on as a neighbour's word.

None of this makes the protocol tolerate a liar. A node can still announce, in its own name, a decision that was never made.
