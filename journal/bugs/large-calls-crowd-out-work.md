# On a starved machine, a crowd of large calls gets little done and times out

**This bug is partly fixed. It is open over HTTP, and for some of the calls of a thousand clients.**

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

- A client limits the bytes of its calls of 64 KiB or more, from 4 MiB up (`base/limiter/large.go`). A fixed limit would take slow handlers for overload. So it doubles every half second while it is reached and the nodes echo pings within 100 ms of their best, and halves when they do not.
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

**Tests.** `TestACrowdOfLargeCallsIsNotSentToANodeThatIsBehind` and `TestLargeCallsToSlowHandlersAreAllSent` in `client`, and their likes in `framed.test.ts`. `TestTheLargeLimitGrowsOnlyWhileTheNodesKeepUp` in `internal/base/limiter`.
`TestLargeCallsAreRepeatedOnlyForAReason` and `TestACrowdOfLargeCallsOnASlowMachineIsServedOrRefused` in `internal/gateway`. The last had 63 calls served, and now has 281. Its leader names one host for the actors of two, which makes repeats do more harm: with two, it had 233.

**Attacked by a tester,** on a cluster, with both clients and both hosts. About 4,000 calls of 70 to 512 KiB, some canceled or with short deadlines, were checked against their actors' state, over half of them while hosts and nodes were killed, paused and stopped.
None was lost or doubled, and each "no" was true. Crowds of 120 calls of 900 KiB to a paused host were all served.
The cost of a client that lags was measured. A Node.js client sent 64 calls of 512 KiB to handlers of 3 s. With its event loop blocked for 400 ms of each second, 40 to 48 were refused as `overloaded`, though the nodes kept up. At 150 ms none was.
The TypeScript tests fail without the limit, and without its growth. But in neither SDK did a test fail if a client ignored its pings' lag, or never gave room back.
`TestACrowdOfLargeCallsIsHeldBackWhileOneNodeLags`, `TestALargeCallThatHasEndedGivesBackItsRoom` and two tests in `framed.test.ts` now do.

## Many callers

Nothing limited a first wave from many callers, and an experiment with overload found two causes of its timeouts.
A gateway sent its hosts all that its memory had room for before any reply could shut a valve, so a larger budget made it worse. And clients [repeated refused calls until their time was nearly up](overload-not-refused.md#with-a-generator-on-cores-of-its-own).

**Fix.** A gateway has the client's limit too, for each namespace, from 1 MiB up (`gateway/room.go`). Its lag is the wait at the node and the leader, and on the way to a host and back.
A call over the limit waits its turn, and is refused, not executed, after half of its time. That half now includes its wait to be read, here and in a gateway's other queues.
A call that may have acted, a call between actors, and a call on its way abroad do not wait.

Each writer below wrote 512 KiB to an actor of its own for 25 s, and rested for 200 ms after a failure. The datacenter's three nodes and two hosts shared one core, and the writers had others. Each row is one run, on a busy machine.

| Writers | Node's budget | Written before | Timed out or in doubt | Written after | Timed out or in doubt |
|---|---|---|---|---|---|
| 600 over HTTP | 1 GiB | 525 | 184 | 594, 901 | 12, 2 |
| 600 over HTTP | 4 GiB | 463 | 1,345 | 1,238 | 0 |
| 200 Go clients | 1 GiB | | | 1,061 | 0 |
| 600 Go clients | 1 GiB | 759 | 1,201 | 607; 494 in 12 s | 379; 0 |
| 1,000 Go clients, 15 s | 1 GiB | | | 216 | **1,590** |
| 200 Go clients, nodes under the race detector | 1 GiB | | | **0** | **529** |

No node took more than 650 MiB of 1 GiB, or 1,797 MiB of 4 GiB. The few timeouts over HTTP were of calls that had been sent to a host.

**Cost.** Large calls to slow handlers on one shard start with 1 MiB under way, and have 16 MiB after two seconds. While work waits 100 ms or more, they are held to that 1 MiB at each node.
A large call that has lost half of its time in another way, as in a long failover, is refused if it then finds no room.

**Under faults.** `chaos-short.json` ran with payloads of 200 KB at the median. At 200 calls a second on eight cores, all promises held and every failure was excused.
At 600 on four cores the cluster was overloaded, with or without these fixes, and no answer was wrong. But its refusals during a cut broke P5: 81 times with the fixes, and 8 without. With them, 5,848 operations failed in place of 4,533, and 176 timed out in place of 236. Each is one run.

**Tests.** `TestMoreLargeCallsThanCanBeServedInTimeAreRefused` was expected to fail, and now passes. `gateway/room_test.go` has the rest. `TestLargeCallsAreRepeatedOnlyForAReason` needs 16 large calls at a host, so it now raises the limit first.
With the limit, `TestACrowdOfLargeCallsOnASlowMachineIsServedOrRefused` no longer catches a gateway that repeats them every second, so that mutant names the other test.

**Attacked** by a tester, on a cluster, with the builds from before and after the fix. No wrong answer was found, but the limit made a healthy cluster refuse calls that it had served before.
In the first two rows, 48 calls of 512 KiB went at once over HTTP to 48 actors on four shards, with handlers that waited for 4 s and for 2 s.

| Calls refused | Before the limit | With it | Now |
|---|---|---|---|
| 3 s after another host had paused for 0.3 s | 0 of 48 | 32, 32 | 0 |
| While another host was busy with handlers that compute for 0.3 s | 0 of 48 | 12, 16 | 0 |
| With 64 KiB and 0.5 s each, while one slow actor held 1 MiB | 0 of 24 | 4, 4 | 0 |

The limit's lag was that of the namespace's last reply, from any host and however old. And a call with under a second was refused before the limit could double even once.
Now a call takes room on the way to its host and then at the node, and each limit goes by its own lag. A host's lag is that of its last large call, and is forgotten when it is twice as old as it was long.
A call that could wait for less than a second does not wait, unless something lags. That also lets through the calls that a long failover has made late. The cost is that nothing limits a first wave of such calls until a lag shows.
Each row has a test in `room_test.go`, and a mutant. No format changed. A burst to slow handlers still waits for the limit to grow: those 48 calls took 5.9 s, and 4.3 s with no limit.

The first case was run again, with 600 writers over HTTP and nodes of 4 GiB on one shared core. With no limit, 845 were written and 727 timed out; with the first limit, 1,426 and 19; and now 1,370 and none.
Then 4,316 calls of 64 to 512 KiB, some from abroad or with short deadlines, were checked against their actors' state while hosts and nodes were paused and a node was killed.
None ran twice, none that succeeded was missing, and none that was said not to have executed had. Large messages on 32 sockets stayed in order.
The two tests that the fix changed are as strict as before, and the mutant that names another test is caught by it.

**Attacked** again by another tester, on a cluster, beside a build with no limit at the gateway. A cut did no harm: with 20 calls of 200 KB a second and bursts of 48 of 512 KiB, a datacenter served all 624 of its own before, during and after one, in three runs.
Of 3,016 large calls and streams under moves, host kills and a cut, none was lost or doubled, each "no" was true, and the room was there afterwards. But a cluster that was not overloaded still refused calls in two ways, with or without a cut.

| Calls refused, with one node in a datacenter | No limit | With it | Now |
|---|---|---|---|
| Of 48 of 512 KiB at once, with handlers of 1 s and 2.2 s each | 0, 0, 0 | 26, 19, 26 | 0, 0 |
| The same with 3 s each | 0, 0, 0 | 9, 10, 6 | 0, 0 |
| Of 480 of 200 KB in 12 s, with handlers of 2 s, each taking 0.2 s to upload | 5, 4 | 195, 198 | 58, 16 |

A call was asked only on arrival whether it had a second to wait, and the limit may need longer to fit a burst. Now one that has under a second left to wait is sent, unless something lags.
And the node's lag included the wait to be read, which over HTTP includes the upload. It no longer does (`gateway/room.go: nodeLag`). The admission queue still counted it, and the refusals that remained were [not for room](slow-uploads-look-like-overload.md).
Each change has a test in `room_test.go`, and a mutant. No format changed. The cost is that a call which is sent late is not counted against the limit.

With 600 writers over HTTP for 20 s, and a datacenter held to two or three cores of a busy machine, these many timed out: 0, 79 and 104 with no limit; 2, 0, 121 and 34 before these changes; and 0, 0, 1 and 131 now.
With no limit, 806 to 1,245 were also refused, and now at most 48. On one core that other work shared, 750 to 1,150 timed out or were in doubt with every build.

**Attacked.** A third tester found no fault in these two changes. A randomised test, which is not kept, gave one gateway 1.2 million calls under moves, lost frames, refusals, lost hosts, stalls and lag, and checked its counts after each event.
Of 82,503 calls that were let go without the node's room, 48,617 held their host's, 11,584 took that with them to another host, and 4,230 waited again. No room was leaked or released twice, and no call was left without a timer.
None was sent after its end, or twice unless marked as a repeat. Each "no" was true, and none was refused for room in the runs with no lag or fault. The test caught each of four faults that were put into `room.go` to try it.
A call that follows its actor stays counted against the host whose room it took, until it ends.
On a cluster, 1,823 large calls and streams with 2.2 to 5 s each were checked against their actors' state under moves, host kills and a cut. None was lost or doubled, and each "no" was true.
Of 288 more in bursts before and afterwards, none was refused. One timed out, with 1.9 s for a handler of 1 s, and was not traced.

## Calls that a node cannot afford to read

A node had to read a call to refuse it. In the last two rows, most calls that we traced first lost their connection: with 1,000 clients, after 3 to 4 s. A client's pings wait behind its call, and a connection that has heard nothing fresh for `wire.MaxFrameAge` must close.
The call was then in doubt, so its client sent the body again, and kept the node as busy. Under the race detector the shards also lost their leaders.
We did not lengthen that age, since it keeps a late frame from acting. We thought that a client would have to ask for room first, but a refusal needs only a frame's first 30 bytes.

**Fix.** Once a client's connection is 2 s behind, a large call that waits for its account is refused as `overloaded`, and its bytes are passed over (`transport/shedding.go`). It was never decoded, so its "no" is true. The protocol is unchanged.

In each run, 1,000 Go clients wrote 512 KiB for 15 s, to one node and one host on one core of a busy machine. The builds took turns. Every actor's count agreed with its caller's answers.

| | Written | Refused, not executed | In doubt |
|---|---|---|---|
| Before | 450, 374, 306 | 244, 90, 299 | 1,478, 1,716, 1,518 |
| After | 195, 320, 382, 301 | 2,715, 1,575, 2,713, 2,188 | 58, 575, 0, 307 |

**Cost.** About a fifth fewer were written. A call that would have found room after 2 to 4 s is sent again, and a client gives up after half of its time. To pass over a call is not charged, as small calls are not.

**Tests.** `TestALargeCallThatANodeHasNoRoomToReadIsRefused` was expected to fail, and now passes. `TestOnlyTheLargeCallsAreRefusedHoweverTheyAreCut` checks the frames around it.

**It bred a crash,** which an outside test of the core found. A frame with no footprint yet was taken to be a large one, but an empty frame has none either. If its connection owed time, the node read past its end, and panicked.
Now the frame's length decides, and `wire.PeekRequest` checks what it is given. `FuzzAFrameThatHasToWait` has that frame among its seeds.

**What is open.** The calls that were still in doubt were not traced. A gateway also still repeats a large call to a home abroad every 2.5 s.

**It is open over HTTP too,** for a larger crowd. Of 2,000 writers of 512 KiB to a node and host on one core, about 2,000 calls in 12 s timed out or had no answer in 11 s. A body waits up to 10 s for memory to be read into (`node/httpapi/meter.go: readPayload`).
We tried refusing it after 4 s, which left 0 to 19 such calls in four runs. But a refusal with its body unread closes the connection, and the callers' new ones then crowd each other out.
With 1,500 calls of 200 KB a second, 3,848 and 4,800 lost their connections with no answer, against none, and a third fewer were served. So we undid it. `TestABodyThatFindsNoRoomIsRefusedInTime`, in `internal/node/httpapi`, is expected to fail.

A second attempt refused after 4 s too, but first read the body and dropped it, so that the connection stayed open. That test passed. But 2,000 writers then had 551 and 625 calls served, against 1,411 and 760 without it, since the refused came back sooner.
Neither build left a call unanswered in those runs, so it had no gain to show, and was taken out. The next thing to try is to refuse before the body is sent, with `Expect: 100-continue`.
