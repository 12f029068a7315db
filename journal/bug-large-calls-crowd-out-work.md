# On a starved machine, a crowd of large calls gets little done and times out

**This bug is open.**

**How it shows.** `TestNodesKeepToTheirMemoryBudget` once had fewer than 100 of its writes of 512 KiB answered in 90 s, at a load average of 140.
It does so again if it runs under the race detector, and its three nodes, its host and its client are held to one core once they have started.
There, 8 writers got 283 writes answered in 40 s. The test's 200 writers got 7 in one run and 36 in another, and the rest timed out, mostly in doubt. None was refused as `overloaded` in the first.

**Cause.** The writers send 100 MiB at once, which is more than the machine can handle before their deadlines. A gateway sends each unanswered call to its host again every second, body and all, and those copies queue ahead of new calls.
It stops that once a valve has shut, but a valve needs several replies for each round, and few calls are answered. Nothing tells the client to send less, so its requests also grow stale on their way to the node.
The bound on Saves that wait to commit is not the cause, since [one host cannot reach it](bug-dropped-save-starves.md).

**What was tried.** Each figure is the writes that were answered in 40 s in one run, on a machine that had other work, so they are only a guide.

| Change | Writes |
|---|---|
| None | 7, 36 |
| The client queues 1 MiB for a node, and not 48 | 16 |
| A large call is repeated after 5 s | 41 |
| A large call is never repeated | 75 |
| It is never repeated, and the client queues 1 MiB | 65 |

None was kept. The repeat is also how a home hears of a silent host, so waiting longer would delay those calls' failover past the promised 1.3 s, and never repeating would lose a call whose frame was dropped.
The next thing to try is to tell the home each second, but send the body again only to another generation or over another connection. The client would also need a limit on large calls before it has had any reply.

**Test.** `TestACrowdOfLargeCallsOnASlowMachineIsServedOrRefused`, in `internal/gateway`, is expected to fail. It has only the gateway's part: 63 of a possible 280 calls are served, and 197 time out. It passes if large calls are never repeated.
