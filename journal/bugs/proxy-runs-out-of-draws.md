# With two of three nodes down, nginx answered 500

Found by trying the shipped file in front of stand-ins for nodes. The fix of [another bug](roll-shuts-the-proxy.md) had bred it.

**How it showed.** 35 of 3,000 requests failed though a node was up, and a `Berth-Affinity` that failed did so every time. With no node up, every request got 500 and not 502.

**The cause.** Each try drew a node anew, through an internal redirect, and nginx allows ten of those. Eleven draws miss the one node in (2/3)^11 of cases, which is 1.2%.

| Option | Why not |
|---|---|
| nginx's own `proxy_next_upstream`, which skips the nodes that it has tried | It sends a DELETE again that a node may have carried out. |
| Try each node in turn after the first failure | With one node down, the first in the list would get all of its share: two thirds of the load. |
| A `map` that picks an address which `$upstream_addr` lacks | It never ends if the file names a node by its host name. |
| **A second draw, and then each node in turn** | Chosen. With one node down, the others get five and four ninths. |

**The cost.** The file lists each node twice. A request may try a node that is down three times, which takes 3 s each if its machine has vanished. The chain can have at most eight nodes.

**The test.** `TestNginxFindsTheLastNodeThatIsUp`, which failed within its first 20 affinities before. It also checks that a request which a node has received is never sent again.
