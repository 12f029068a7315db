# On a starved machine, a crowd of large calls gets little done and times out

**This bug is fixed for the calls of one Go or Node.js client. It is open for many clients together, and for callers over HTTP.**

**How it showed.** CI found it: `TestNodesKeepToTheirMemoryBudget` sometimes had fewer than 100 of its writes of 512 KiB answered in 90 s.
It did so again under the race detector, with its three nodes, its host and its client held to one core once they had started. Nearly all calls timed out, in doubt.

**Cause.** The 200 writers sent 100 MiB at once, which is more than the machine could carry before their deadlines. A valve needs several replies for each round, and so does a client's window. Few calls were answered, so nothing held the client back.
Its pings queued behind the bodies, it took nodes for frozen, and it sent the bodies again. In 40 s, for 31 answered writes, we counted these large frames:

| From | Frames | Of which repeats of an attempt in doubt, or of a Save |
|---|---|---|
| The client | 1,111 | 284 |
| Gateways, to the host | 363 | 140 |
| The host's Saves | 260 | 94 |

So the gateway's repeats, which we first blamed, were the smaller part. Never repeating had given 75 writes, and a smaller queue for each of the client's connections 16.

**Fix.**

- A client limits the bytes of its calls of 64 KiB or more, from 4 MiB up (`throttle/large.go`). A fixed limit would take slow handlers for overload. So it doubles every half second while it is reached and the nodes echo pings within 100 ms of their best, and halves when they do not.
  A call waits only before its first attempt, and is refused as `overloaded`, not executed, after half of its time. So failover never waits for room.
- A gateway still tells the home each second of a large call that is unanswered, but keeps the body back while the call is probably behind others (`gateway/large.go`). It repeats the call when the home names another generation or recalls the host,
  when a later large call is answered, or when none has been for a second per MiB on that way, or for half of the call's time.

Each figure is one run of that test's first 40 s, under the race detector, on a machine with much other work.

| Cores | Writes before | In doubt | Writes after | In doubt |
|---|---|---|---|---|
| 1 | 31, 36 | 590, 576 | 248 | 38 in the whole test |
| 2 | 217, 295 | 552, 546 | 479, 495 | 0, 2 |

On one core the first 100 writes now take 15 s of the 90 allowed, and all 800 take 173 s of 270.

**Cost.** A burst of large calls to slow handlers is spread out: 16 MiB are under way after a second, and 64 MiB after two. While a node that leads shards lags, or the client's own process does, only 4 MiB are.
Calls that wait for a dead host hold room, so other large calls may wait for the limit to double. With no node in reach, those that wait are refused as `overloaded`, and not as `unavailable`.
If a whole crowd's frames or replies are dropped, the calls are repeated after up to half of their time, and not after a second.

**Tests.** `TestACrowdOfLargeCallsIsNotSentToANodeThatIsBehind` and `TestLargeCallsToSlowHandlersAreAllSent` in `client`, and their likes in `framed.test.ts`. `TestTheLargeLimitGrowsOnlyWhileTheNodesKeepUp` in `internal/throttle`.
`TestLargeCallsAreRepeatedOnlyForAReason` and `TestACrowdOfLargeCallsOnASlowMachineIsServedOrRefused` in `internal/gateway`. The last had 63 calls served, and now has 281. Its leader names one host for the actors of two, which makes repeats do more harm: with two, it had 233.

**Attacked by a tester,** on a cluster, with both clients and both hosts. About 4,000 calls of 70 to 512 KiB, some canceled or with short deadlines, were checked against their actors' state, over half of them while hosts and nodes were killed, paused and stopped.
None was lost or doubled, and each "no" was true. Crowds of 120 calls of 900 KiB to a paused host were all served.
The cost of a client that lags was measured. A Node.js client sent 64 calls of 512 KiB to handlers of 3 s. With its event loop blocked for 400 ms of each second, 40 to 48 were refused as `overloaded`, though the nodes kept up. At 150 ms none was.
The TypeScript tests fail without the limit, and without its growth. But in neither SDK did a test fail if a client ignored its pings' lag, or never gave room back.
`TestACrowdOfLargeCallsIsHeldBackWhileOneNodeLags`, `TestALargeCallThatHasEndedGivesBackItsRoom` and two tests in `framed.test.ts` now do.

**What is open.** Nothing limits a first wave from many callers. With a client for each of the 200 writers no write was answered in 40 s, and over HTTP 5 were. The callers shared the one core, and few requests even reached a gateway, so a limit there would not have been enough.
The next thing to try is for a node to read only so many large bodies at a time. A gateway also still repeats a large call to a home abroad every 2.5 s.
`TestMoreLargeCallsThanCanBeServedInTimeAreRefused`, in `internal/gateway`, is expected to fail: 247 calls are served, and 34 time out.
