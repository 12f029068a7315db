# The cluster's status
<!-- topic: What an actor can do, and how it is seen -->

It matters most when the cluster is broken, and must cost nothing while nobody looks. Times are from a busy 32-core machine.

## Asked for, not gossiped

Nodes already tell each other a little five times a second. Adding hosts and counters to that would be paid for all day, by every pair of nodes.
Instead the node that is asked polls the others, over the links that they have, and through a relay if one is cut. It does not poll a node that it has no way to,
so the 1.5 s deadline is spent only on one that went in the last moment. With 15 nodes, a status took 208 ms, about the longest round trip, and was 18 KB of JSON.
With a datacenter cut off and four nodes down, `berth status` took 0.18 s.

Counters are given node by node. A sum would fall whenever a node did not answer, and a plot of the rate would show that as a negative one.

## Counting requests

| For each request, on one core | |
|---|---|
| A Prometheus histogram | 41 to 53 ns, in atomics that all shards would share |
| **Plain counters in each shard's gateway**, under the lock that it already has | 7 to 11 ns, and no allocation |

The second is `go test ./internal/gateway -run xxx -bench Tally`. The gateway already works out each request's wait, for the valves, so no clock is read.

## Round trips

Pings looked like a free measure, but an echo waits up to 200 ms to share a packet. So it now says how long it waited, in about six more bytes.

A link between two datacenters is nine connections. Their median read 12 ms above the configured delay, and 33 ms at the 95th percentile, since it counts the time for which a node waits for a core.
The least of them read 3 ms and 14 ms above, with the machine busier still, and is what is shown.

## What the first real faults showed

With one datacenter cut off and two more without leaders, the status listed each of those, and missed what they add up to: no majority, so no creates anywhere.
It had counted datacenters that answer. It now also counts, for each shard, those in which it serves.

A status that began just after a cut called the datacenter unreachable and its links up. The poll had waited 1.5 s for that datacenter, but the others had
answered at once, before they had missed it. So a poll that runs into its deadline is now followed by a second, of those that answered.

## Who may look

The operator's routes refused any request with an `Origin`. That was enough while those that mattered were POSTs. But a browser sends none with a GET
of the page's own site, and a page can have its site's name resolve to 127.0.0.1. Now that a GET shows state, the `Host` must be `localhost` or an address.

## Holding the OpenAPI file against the server

The handler parses paths by hand, so there is no table of routes to compare. `TestTheRoutesAreThoseDocumented` instead tries every word of the package's source
after every part of every path, with a method that nothing takes, and compares the `Allow` header. `TestTheAPIIsAsDocumented` checks real responses, and fails
if a documented status, header or field never came. Its first run found `Berth-*` headers that the file did not mention, on errors and on most other responses.
