# The calls of clients that had hung up kept a host from answering others

## How it showed

`TestNodesKeepToTheirMemoryBudget` failed once under the race detector. After 150 clients had asked for replies of 1 MiB and hung up, another client's read timed out.
It depended on which node led that actor's shard. Reads through the node that those clients had used timed out 3 times in 3, both before and after fences were added.

## The cause

A host drops a reply when its queue to that node is full, and the gateway repeats the call a second later. It did so until the call's deadline, even for a client that had gone.
So the queue stayed full for 9.5 s after the last client had left, and the replies to others were dropped too.

## The fix

When a host leaves an attempt unanswered and the client's connection has closed, the gateway ends the call as it would at its deadline. The same reads then took 4 to 7 s,
on a machine with seven times as much work as cores, and none of 9 timed out.

## The test

`TestACallIsRepeatedOnlyWhileItsCallerIsThere`, which has a mutant.

## The cost

A call whose client has hung up, and whose attempt was lost, no longer runs. Its client was already in doubt about it.
Calls over HTTP, from hosts and from other datacenters are still repeated until their deadlines, as are those of a client that stays connected.
