# Pacing alarms
<!-- topic: Speed -->

## The problem

A shard started at most 32 rings in 10 ms. It rang 2,900 alarms a second with under one core busy, where it could wake 9,500 actors.
And the index is read in order of time, so among a million that were due together an unrelated alarm was 97 s late. Only namespaces took turns.

## How many

| | Verdict |
|---|---|
| A larger constant | [Tried before](alarms.md#pacing-a-backlog): with hardly any limit, calls waited for seconds. |
| The node's [budget for background work](background-budget.md) | Not built. It sees only the leader's thread, and a backlog may as well fill a host. |
| Halve the window when answers are late | Not built. "Late" needs a constant, and an answer takes 2 ms on one machine and 50 on others. |
| **As many as were answered in the quickest answer's time and one step more** | Built. |

A ring takes a call's way, so what queues for rings queues for calls. While nothing does, each step answers all of the last, and the window grows. It stops once about 10 ms of work wait at the slowest part, whichever that is.
The old 32 are added to it, so a backlog of slow hooks is no slower than it was. On a simulated stage, hosts that take 1,000, 4,000 and 12,000 a second are kept at least four fifths busy, with at most 20 ms and 32 rings waiting.

## Whose turn

Turns in the line are not enough, since an alarm must first be found, behind a million others in the index.

- The front lines up 512 of a kind, and leaves the rest to that kind's rear. Those that are due in the same millisecond are adjacent, so it seeks past them.
- What the front finds and what a rear finds wait in different lanes, which take turns. **Turns among kinds alone would have missed the case that was measured,** in which the late alarm was of the same kind.
- A rear pauses for 2 s between passes, for the sake of alarms that cannot run. It does not for those that only found no room.

## What each step gained

100,000 alarms on one shard, beside 1,200 calls a second. Each is one run, on three or four cores of a shared machine that lost about a quarter of its time to other guests.

| | Alarms a second | Calls to awake actors: p50, p99 in ms | The other alarm was late by |
|---|---|---|---|
| The window and the lanes | 6,400 | 15, 73 | under 0.1 s |
| At most 32 rings in a turn of the leader, whose records are read side by side | 6,200 | 8, 41 | the same |
| A rear reads 256 listings at a time, and not a step's worth | 6,800 | 7, 35 | the same |

We expected the second to raise the rate, and it only shortened the calls' wait. The profile then showed a sixth of the leader's time in starting to read the index, which the third removed.

On six cores of a machine whose others ran the fan-out benchmark, the old and new builds took turns with 50,000 alarms:

| Three runs | Alarms a second | Calls to awake actors, p99 in ms | The other alarm was late by |
|---|---|---|---|
| Before | 2,800; 2,800; 2,800 | 24; 19; 20 | 16.9; 16.5; 16.5 s |
| Now | 5,600; 5,200; 7,700 | 32; 37; 25 | under 0.1 s |

Calls pay about 10 ms for the gain, as the window allows. Those figures are from a program that is not in the repository, and missed the target of 8,000.

**With 50,000 alarms, `e5f44cf5` meets it.** `go run ./experiments/backlog -one-shard` has one node, whose folder was in memory, on four cores of a machine with a load average of 50. Three runs rang 10,700, 11,300 and 13,300 a second. Calls meanwhile had a p99 of 19 to 23 ms, and the other alarm was 11 to 18 ms late.
The ringer had not changed. The program, the machine and the leader's reads had, and their parts were not told apart.

## A million

Two early runs had alarms left after 125 and 130 s. A third showed that the program could still be setting alarms as they fell due, which it now reports.
Once all were set, they rang at 8,200 a second for ten seconds, with the leader's thread a third full and half of the three cores idle. So the window was the limit. It was filled once in each step, and a ring that was out just then kept its place for all of the next.

- The window is now refilled every millisecond. A step may start twice as many as the last ones answered, and 32 more.
- The Save that answers a ring read the actor's due time again, on the leader's own thread, which was a fifth to a third of that thread's work. It now takes that from the ring.

| On three cores of a machine with a load average of 55 to 160 | Alarms a second |
|---|---|
| 12 s after a restart amid the backlog: before | 4,700 and 5,900 |
| The same, with the refill | 5,300 and 6,400 |
| A whole million, with both changes | **6,078** |

The gain of the refill is within the noise, since the cores were then full, and the second change was not timed alone. In the whole run the other alarm was 13 ms late, and calls had a p50 of 12 ms and a p99 of 41.

**The target of 8,000 is missed.** Two tries on 32 cores gave no figure: setting the alarms outlasted `-due-in`, the second time because the machine lost over a quarter of its time to its host.

## What stands in the way

Reading each actor's records and first page, as for any wake, is a third to a half of the node's CPU, and after a restart compactions are a fifth more.
A kind whose own alarms fall due faster than a shard can ring them has no way to tell an urgent one: half of its turns go to the newest, and half to the oldest.
