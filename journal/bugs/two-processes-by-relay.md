# Two processes of one node could each keep a link with a different neighbour

**How it showed.** By reading, and then with two real nodes. A node's address went to a new machine while the old one still ran. A neighbour that could not reach the new machine kept its connection to the old one for good.
The new process could join all the same, since the other neighbour passes its questions on. Each process would then make a majority with a different neighbour.

**Cause.** Two fixes met. One process for each node rested on every member having to answer the new one, and so to drop the old one. Asking round a dead link took that away. Superseded processes were only told of when a link opened.

**Fix.** A node that makes a link tells its other neighbours, before it passes anything on, which processes it is linked with and which it has seen superseded. One that has another process drops that link (`openLink` in `node/occupant.go`).

**Test.** `TestNeighboursAreNotLinkedWithDifferentProcessesOfOneNode` in `internal/node`.

**Cost.** One small frame to each neighbour for each new link, and a new field in `Origins`.

The process that loses its link [has to start again](name-leads-to-two-machines.md).
