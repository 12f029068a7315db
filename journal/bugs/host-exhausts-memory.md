# A host exhausted a node's memory

**How it showed.** With a budget of 512 MiB, 100 `Load` frames took a node to 1,394 MiB. So many idle hosts of one token could connect that it refused every namespace's requests.

**Cause.** A leader kept `Load.from`, which could be as long as a frame, for as long as the actor was awake. Keys, IDs and `Recall.entry_key` had no bound either, and some were sent back.
Each connection kept its first heartbeat, up to 1 MiB decoded, which was counted nowhere. And hosts were let in up to the very pressure at which requests are refused.

**Fix.** `wire.CheckFromHost` bounds the fields of a host's frames, in one place and on arrival. A host that fails it is disconnected, and told why.
A host's methods are charged to its namespace for as long as it is connected, in a new share of the budget, `hosts`.
A namespace that has 256 hosts at a node can connect no more once memory is tight, as is so for clients.

**Tests.** `TestNoFieldOfAHostsFrameIsAsLongAsAFrame` in `internal/wire`, and `TestAHostsMethodsAreChargedForAsLongAsItIsConnected` in `internal/node`.
On a cluster, in the soak: `TestAHostsLoadsCannotExhaustANodesMemory` and `TestATenantsIdleHostsCannotStopANode`.

**Found by an attack on the fix.** A gateway decoded a host's answer to a connect whatever its length, and one of 1 MiB, made of empty posts, allocated 93 MiB.
An answer of over 64 bytes now fails the connect. The test is `TestAHostsAnswerToAConnectCannotFillAGatewaysMemory`.
A slow socket also kept each post whole, with exceptions and a reason as long as a Save, and was charged only for the data. It is now given a post without them,
and a close loses a reason of over 123 bytes: `TestASocketKeepsNoMoreOfAPostThanItsData`.
`TestFullSharesFitTheBudget` now counts the new share too. That change was checked independently, and makes it stricter.

**Cost.** At a node with 4 GiB, one namespace's hosts may have 51 MiB of methods: about 8,000 hosts with 100 each. While memory is tight, a large fleet's host that loses its connection has to wait.
