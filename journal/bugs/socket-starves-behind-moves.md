# A socket of an actor that moves several times a second may close

**This bug is open.** Found by an outside test under mixed load. With about 2.6 moves and as many reschedules a second for each key, between none and a fifth of the sockets closed with 1012, while their actors ran other handlers. Nothing is lost or out of order.

**Cause,** by reading only. A change may stop an actor as soon as the last has ended, and a message has no claim to the next generation's turn. From a far datacenter it can miss every one, and after 20 s its socket closes.

**Measured.** Moves alone did not show it. On real processes, up to eight callers moved a `local` actor among two or four datacenters, two to seven times a second for 40 s. A socket in a fifth had each echo within 0.7 s.
With the first test's load and twice its changes, 6 of 53 sockets closed in one run, all of replicated kinds. Changes then came faster than they could be made, so one was always waiting. One actor ran in only 3 of 80 generations, and a quarter of all calls failed too.
So a fix must give all of an actor's callers a share beside its changes, and not only its sockets.

| Option, not built | Why not |
|---|---|
| Let the calls that were held for one change run before the next | They go back to their gateways for a route, so the home cannot tell when they have run. |
| Keep an actor for the longest round trip after each change | It would work, but slows every evacuation and failover that follows a change. |
| Never close the socket | Its messages would wait all the same, and the client would not know. |

**Test.** `TestASocketOutlastsAnActorThatIsAlwaysOneMoveAhead` is expected to fail. It has only the gateway's half.
