# Calls and kinds that wait for the second datacenter
<!-- topic: The standby copy -->

## The problem

The standby has a write about a quarter of a second after its answer, and in a cut it has nothing. Some writes must not be answered before then.
A caller can ask for that, and so can a kind. Three things made it hard: an ordinary call may cost nothing more, a call that waits may hold up no other,
and an answer that says `replicated` must be true through moves, elections, rollbacks and mixed versions.

## A call that waits

The host runs it like any other. The gateway in the home datacenter holds the reply, asks the leader to say when the state is copied, and then answers.

| Where to wait | Why not |
|---|---|
| In the host, by withholding `Saved` | An actor has one Save in flight, so one replicated call would make every later call to it wait too. |
| In the gateway where the call came in | It would cross the wide area twice. |
| **In the home's gateway** | Chosen. The host waits for nothing, and 32 callers of one actor each take one round trip. |

While it is held, a call gives up its place in its key's line, its room and its share of the gateway's load. Otherwise 256 held replies would shut out that actor's other callers,
and the first seconds of a cut would fill the limiter. Held replies have a budget of their own, a quarter of the gateway's, which is about 4,000 small ones.

### Which state does the reply stand on?

The leader can only have the present state copied. If the disks have gone back since the reply, that state lacks the write, and the answer would be false.

The design had the leader refuse a reply whose generation is not of the present binding and incarnation. That refused every call to an actor that had kept running on an operator's word,
so it was amended to accept the generation that is placed now. But a vouched shard on old disks has that very generation placed, and lacks its last Saves until the host's next frame shows that.

So the reply now names its last Save, with the name that the host already keeps. The leader requires its own last Save to be that one, or a later one of the same generation.
That needs no floor and no exception. Anything else makes the gateway repeat the call, which the receipt answers if the write is there.
The first version compared only the numbers. A mark or a recovery gives a state a number above all of its generation's Saves, so a rolled-back state would have passed: see `SaveNumber.Continues`.

The name also shows that the host is new enough to pass the request on to its handler's calls. The design let an older host's answer say `local`.
Over plain HTTP that is a downgrade with status 200, so the gateway fails the call instead.

### What else the design left out

- **A handler's error shows state too,** as in "that seat is taken". It is held like a success.
- **A destroyed actor's receipt** can answer a call through an outcome query, with no copy. One rule where requests end turns any success that has not waited into `not_replicated`.
- **A read trusted a dead standby.** The sender answered from its last acknowledgement, which could be ten minutes old. It now does so only while the standby answers.
- **`"no"` is said only before the handler runs.** After that even a read fails with `"maybe"`, since its handler may have called other actors.

## A kind that waits

The design had the home withhold `Saved`, the first page of `State`, recalled receipts, posts and inspections. Two changes followed. Withheld Saves filled the leader's room and the host's
bulk window, and counted as slow commits. And a second way to load a state, and a catalog that can be out of date, each let an answer out early.

Here the host asks instead. It sets the last page of a `State`, or a `Saved`, aside, sends `AwaitCopy` with that state's name, and takes the message up again at `CopyConfirmed`.

| Option | |
|---|---|
| The home withholds messages, and sends another to free the window | Each path that gives a host state needs a gate, and safety rests on the home knowing the kind. A node of 0.1.0 would answer at once. |
| Start each generation with an empty Save, and gate only `Saved` | A read would write, which changes what a restore may replace, and fails on a full disk. |
| Have the gateway treat all of the kind's calls as replicated | Parts, messages and inner calls would leave early. |
| **The host asks** | Chosen. The Save takes today's path, so it holds no room and is timed as before. All that a host lets out waits for those two messages already. An older node never answers, so it cannot downgrade. It costs one more trip inside the datacenter. |

The home still holds back what it shows by itself, which is posts and inspections. For that it goes by what its hosts announce, and by the catalog when none is left.

**In a cut** the home ends the generation of an actor that asks, by the path that refuses a Save, and wakes none. So the hosts need no handling of errors, calls are refused at once with `"no"`,
and no call sits in a queue that other kinds share. The same holds while the shard has rejoined without some datacenter, which may be the only witness of a rollback. A move is refused then too, or the actor would run elsewhere.

Such an actor has one Save in flight for each round trip, so the callers of a busy one wait for up to two. Letting the next Save go early would halve that, and [was built later](#one-commit-and-one-round-trip-less).
These actors also waited 30 s after a loss, [until all their receipts were copied](waiting-for-receipts.md).

## Numbers

Writes from the Go client in eu-west, whose standby is 40 ms away, on `berth dev`. All of its processes and the callers shared four cores of a busy machine. Each cell has two runs of 4 s, in milliseconds.

| | Callers, actors | Median | p99 |
|---|---|---|---|
| An ordinary write | 4, 4 | 2.2, 2.1 | 11, 9 |
| A replicated call | 4, 4 | 47, 49 | 67, 60 |
| The same over HTTP | 4, 4 | 57, 48 | 85, 63 |
| A replicated call | 32, 1 | 48, 50 | 67, 78 |
| A replicated call, 13,000 a second | 1,000, 1,000 | 74, 74 | 114, 99 |
| A replicated kind | 4, 4 | 48, 48 | 63, 68 |
| A replicated kind | 32, 1 | 92, 99 | 104, 120 |
| A replicated read of an actor that has not changed | 4, 4 | 0.5, 0.4 | 6, 3 |

A replicated write takes three commits in a row: the Save, the counter that its frame carries, and the copy. That explains the 8 ms over the round trip at the median.
The target is 15 ms at p99. These runs show 20 to 27, on a machine where one commit took 10 at p99, so they neither meet it nor rule it out.

When the home was cut off, the write in flight failed after 2.4 s with `"maybe"`, and from 3.8 s on each was refused at once with `"no"`. Writes succeeded again within a second of the heal.
When the standby was destroyed, none failed: one took 1.1 s, or 1.3 s for a replicated kind, and the rest went to the next datacenter. Ordinary writes to the same actor were all answered, none after more than 0.3 s.

## One commit and one round trip less

Under load each of the three commits waited for its batch, and a write took 25 to 31 ms over its round trip.

**The frame now shares the Save's commit.** The leader used to learn that someone was waiting only after the Save had committed and the reply had reached the gateway. The host knows from the start, so its Save says `awaited`.
That is only a hint. The answer still rests on the gateway's question, which now arrives while the frame is on its way. The holder also hurries its commit, and wakes the home for its answer.
The other way to save that commit was to reserve beats in advance. It lost, because a frame's beat must show a rollback of the very Save that it carries.

**A kind's next Save no longer waits for the last one's copy.** The host keeps the names of up to 128 Saves that have committed, and counts one as saved when it or a later one is confirmed. All that it lets out already went by that count.
An actor still has one open question. While a Save is that, the last one's copy is asked about only once, since the next question covers it.
The trap is code that counts Saves for itself, as "the last saved, and one more if one is in flight". Ephemeral messages did, and would have left before their state was copied. Each host now has one function for that number.

[The figures](cost-of-the-standby.md#a-write-that-waits-again).

## What the simulator found

`test/sim/replicated.go` follows the lineage of each state that a replicated answer has shown, and looks at every disk after every commit. Most of its first failures were its own, and each taught what the promise means.

- **Two copies are not yet safe.** A standby acknowledged a state and was destroyed 10 ms later. Its acknowledgement then released the former home's spare copy. For that moment two datacenters had the state, so the check had forgiven the loss.
  It now forgives one only once the home and its present standby have the state, which is what "no lag" says.
- **A move's target has the state before it knows that the move is decided,** and a home that is being restored has only some pages.
- **A replicated kind answered as `local`** in about 2% of its seeds, from a destroyed actor's receipt. That was Berth's fault. The home now says that it cannot tell.

A sender whose queue is smaller than a node's can be sends even a counter in pages, two or three actors in a round trip. Four seeds with replicated kinds and hundreds of calls under way ran out of time for that,
and so did one in a thousand of those whose last replicated calls went to 200 keys at once. So the former get the smallest real queue, and the latter call 32 keys at a time if their queue is below that.

## Attacked

A review found [one fault](bugs/lost-home-shows-uncopied-state.md), and four checks that had been relaxed further than their reasons went. Tightening them showed no fault in Berth.

| It was | It is |
|---|---|
| Replicated kinds skipped the bare quorum and the store's drills, since those ask a cut-off datacenter to serve. | They meet both. An actor is let off only while its home is cut off, or has rejoined without one that is. The drill that writes in a cut is replaced by another. |
| Every seed made its last calls 32 at a time, and busy seeds had the default queue. | As above. |
| P5 excused any error of a replicated call with no standby in reach. | It excuses only `not_replicated`, and a timeout within 10 s of a fault's start. One seed in 1,800 showed the need for the latter: a kind's call waits in its host, and its deadline came before the home had noticed the cut. |
| An actor that waited for its receipts gave its drill's shards longer too. | Shards have 10 s. |

These attempts were in vain, on real processes:

- A socket's message was saved at the start of a cut, and then its host and its leader were killed. It came once, after the heal, in both languages.
- A new host of a replicated kind timed out against nodes of 0.1.0, was refused before `finish`, and then ran the same idempotency key once.
- A deploy added the option, and another dropped it during a cut. No message was lost or out of order. While any host announces the option, a cut stops the kind on all of them.
- 12,000 replicated calls were made at the start of a cut. All failed as `not_replicated`, and no ordinary call failed or took over 0.15 s.

One thing was [fixed later](bugs/dropped-option-stays-replicated.md): a kind that had dropped the option counted as replicated again while it had no host.
