# Libraries send and save from their own timers

<!-- topic: What an actor can do, and how it is seen -->

tldraw's room batches its sends on a 16 ms timer. Each such send was late, and closed its socket. Flushing its private queues in every handler worked, but at 50 users the median latency was 1.5 to 2.8 s.

A kind with bound sockets now has an *instance*. Its transactions, its broadcasts and the sends of kept connections join the actor's queue of calls. Since nothing leaves before earlier writes are saved, "save, then send" needs no waiting.

## What ends it

The library's memory runs ahead of the queue. If one transaction fails, every later send may show a change that is not saved. So any failure ends the instance, its locals and its sockets together.
In Go the instance simply is one of the locals, whose rule was already "all or none".

| Option | Why it lost |
|---|---|
| End the whole generation | It needs no new state, but loads the actor again, and interrupts its tasks and queued calls, for one bad message. |
| Mark each connection as closing | The entries of many connections do not fit in a Save. A connection has the number of its instance instead, and one post closes all. |
| Run queued sends as handlers | Each would decode the typed state in Go, and cost several promises in TypeScript. The core runs them itself, and neighbours share a turn. |

## Who tells a client that only listens

Only the next generation closes bound sockets, and nothing wakes it if the clients are silent. The design kept an alarm 10 s ahead. That is a Save every few seconds for each room, and "cursors write nothing" would have been untrue.
A gateway now calls an actor from which it has heard nothing for 3 s, with an event that does nothing. The call finds a dead host as any other does. A generation that stops in good order closes its sockets itself.

## What the tests found

- The simulator showed a close hook that saw the client's own 1000, though its last messages had been skipped because the instance had ended. It now sees 1012.
- A socket from before a deploy bound the kind's sockets outlives the instance, and so could miss a queued send. I first closed all such sockets on loading, which broke the promise that they live on. Now the first queued send is late for them, and closes them.
- A shape that was added, and removed before the addition was confirmed, came back after a reconnect. tldraw's client does that on a bare WebSocket server too, since the two changes cancel in its memory. The test now removes only confirmed shapes.

## tldraw

`test/tldraw` runs the stock room and the stock client. On three busy cores, a board of 20,000 shapes woke and opened in 1.4 s. Users saw each other's edits again 1.9 s after the host was killed, and 0.8 s after a move.

| 50 users at 30 Hz | Bare server, p50 | Berth, p50 | Ratio in each run |
|---|---|---|---|
| Quiet 32 cores, at `dd029bfb` | 11.1 to 13.4 ms | 18.1 to 29.8 ms | 2.56, 2.15, 2.19, 1.86, 1.86, 1.63 |
| Three cores of a busy machine, just after that | 13.2 to 13.7 | 18.0 to 27.0 | 1.76, 2.00, 1.37 |
| The same, after `3281a272` and the faster path for calls | 11.2 to 12.7 | 15.4 to 16.9 | 1.46, 1.37, 1.23 |
| 32 cores, at `86d5c0d3`, under 68, 30 and 216 s of steal | 10.0 to 19.9 | 14.1 to 49.3 | 1.40, 1.35, 1.01; **4.07,** 1.46, **2.22; 2.24,** 1.30, 1.60 |
| In turn with that, `1f929195`, under 78, 282 and 221 s | 10.8 to 14.0 | 16.1 to 34.9 | 1.57, 1.24, 1.59; **2.74,** 1.69, 1.84; 1.92, **2.49,** 1.86 |

In the last two rows the median ratio is 1.6, and five of 18 miss the target of 2. Berth's p99 was 30 to 484 ms, against 21 to 49. Each figure for steal covers 140 s, of which this test took 52.
In the third row's 5.5 s and 7,500 moves, the home's nodes made 332 to 380 commits, and 332 to 349 while they were idle.

The limit is the host's one thread. tldraw itself takes half of its busy time, in encoding and comparing each patch once for each user, and the thread is about 70% busy on either server. So small costs show as queueing. [Writing frames sooner](typescript-host.md#tldraw) has since cut the median a little.
Generated code for sockets' events and ephemeral frames removed about 7% of that time. Generating it for connections' entries too made the random test fail, since the library checks those on loading, and accepts some that the generated code refuses.
The adapter first told cursors from edits by the message that `onBeforeSendMessage` gives, but that is not public. It now matches the text, and sends whatever it does not recognize reliably.

A call that uses none of this allocates as often as before. Its time in `BenchmarkCall` and `BenchmarkServe` did not change by more than their noise, which at about 15% cannot show a change of 2%.

## A second look

Reading the code against its promises, with slow clients and wrong clocks, found [an empty room that never slept](bugs/empty-room-never-sleeps.md), [four faults of large messages](bugs/large-messages-on-slow-links.md) and [a schedule that ran twice](bugs/schedule-runs-twice.md).

On real processes, TypeScript kinds, both local and replicated, ran timers, tasks, schedules and messages of 3 to 5 MB. Every 5 s for 90 s they were moved, or their host was killed or drained, and then they passed a quota.
No socket had a gap, no greeting went back, and no schedule ran twice. But a task in the replicated kind, whose timer saved every 50 ms, took 1.3 s or more for a transaction and a 300 ms sleep.
A full disk was tried only in the simulator. Trusting a gateway's oldest message is safe after a rollback, restore or recovery, since each of those removes the connections, and the host trusts it only for one that it has.

| Test that had been changed | Verdict |
|---|---|
| The simulator lets a message be skipped once its instance has ended. | As strict. The client must still be told of the skip, and be closed, and other seeds are not affected. |
| A large message closes its socket while the home runs 0.1.0. | Right. That is the documented limit, and the test still forbids a skip. |
| tldraw's users removed only pasted shapes. | The reason holds: the shape came back on a bare server too. But it was weaker than it had to be, so they now also remove their newest confirmed shape. |

Two fresh seeds failed with "outlived its instance". A replicated kind had accepted a connect and lost its home before it could answer. The recovered actor accepted it again, and the checker went by the first acceptance. It now goes by the one that the answer reports, and demands that there is one.

A separate reading found both of these last changes as strict as what they replaced. The acceptance must now also be the answering actor's, and from no later generation. A second acceptance in one history still fails, as "out of order".
tldraw's test keeps all its earlier edits, faults and assertions, and only adds removals.
