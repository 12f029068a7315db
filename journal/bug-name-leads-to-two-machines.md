# A name that leads to two running machines can let both act as one node

Open.

**How it shows.** A node's name is given to a new machine while the old one runs, and one neighbour's resolver still has the old address. If the other neighbour never met the old process, each finds its own at the address, and the two take the links from each other in turn.
Both then vote as that node, which could lose writes. No loss has been reproduced. It ends once a process reaches the neighbour that finds the other, which tells it to stop. That may stop both.

**Cause.** A node is the process that answers at its address, and here two do. Nothing says which came later.

**What was tried.** Neighbours [tell each other of their links](bug-two-processes-by-relay.md), which closes every case in which the address leads to one machine, or the old process is known to be superseded.
Shutting out whichever process a neighbour contradicts would stop a healthy node on news that is merely late. A process that has lost its link in this way should instead have to join again, which needs a message that does not exist.

**Test.** `TestANameThatLeadsToTwoMachinesLinksOnlyOne` in `internal/node`, which is expected to fail.
