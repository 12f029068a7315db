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
Calls from hosts and from other datacenters are still repeated until their deadlines, as are those of a client that stays connected.

## A second way to the same repeats

The same read timed out again at c93e684a, under the race detector. The first suspects were the reuse of requests and the loop that wakes on packets, but b169a666 has the same fault without them.

A log of every attempt showed it. The starved host answered under 100 of those calls a second, and had thousands to read, so its home found it silent and recalled them.
The gateway asked whether a caller had gone only when an attempt's timer fired at a host. A recalled call went round that check, and was sent to the same host again, just ahead of the read.

Now the gateway also checks before it sends a host any call that is in doubt. It still asks the home first, which so hears of a call that may have killed its host. A call's first attempt is still made.
`TestARecalledCallIsNotRepeatedForACallerWhoHasHungUp` failed without this, and has a mutant.

These figures are from the test's last part alone, with six reads in each of six rounds. Its 15 nodes ran under the race detector on three cores of a busy machine.

| Build | Repeats sent to the host for nobody | The slowest read of each round, in seconds | Rounds with a timeout |
|---|---|---|---|
| b169a666 | 4,703 | 3.7, 4.6, 7.4, 7.8, 8.2, 8.2 | 0 |
| b211b87d | 7,427 | 2.6, 3.9, 4.8, 9.2, 9.6, 10.2 | 2 |
| With the fix | 0 | 2.0, 3.7, 4.1, 6.9, 7.1, 8.9 | 0 |

So few rounds cannot tell the builds' times apart. Only the count of repeats is clear.

## Over HTTP

When an attempt is overdue, the gateway now asks the caller's socket whether it has been shut. A caller that has shut only its sending side looks the same, and ending its call would fail every handler of over a second.
So the call is awaited until its deadline, and is repeated only if its home names another generation. Such a caller now gets a timeout if its host drops the reply.
The test is `TestACallOverHTTPIsAwaitedButNotRepeatedOnceItsCallerSeemsGone`.

## What remains

A recalled call over HTTP is still repeated, since a caller that has only shut its side must outlast its host. `TestARecalledCallIsNotRepeatedForACallerOverHTTPWhoHasHungUp` is expected to fail.

The read still waits for the calls that the host was sent before their clients hung up, so a machine that is starved enough can still fail the test.
A gateway prices a call by its request, not by its reply, and its limiters learn of a queue from replies, of which such a host drops most. So it sends that host up to a thousand new calls a second.
