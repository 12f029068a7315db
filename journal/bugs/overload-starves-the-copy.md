# An overloaded home's copy fell behind without bound

## How it showed

An outside test of the copies found it. A node of 512 MiB shared one core with two busy programs, and answered about 1,700 of 4,000 writes a second. The lag rose by a second each second, and all of that was lost with the home.

## The cause

Slow acknowledgements filled the sender's queue, so actors had to be read from the store. That had a fixed budget for each step, though steps came rarely, and none while the store was congested.
Saves that found no place in the queue needed a scan, which came last and waited for room that never came. Nothing slowed the writers.

## The copy's share

- While a Save is overdue, the sender has half of the time that passes, congested or not.
- The scan then has half of that, and a quarter of the queue's places. Only keeping those free failed: a busy actor is never caught up, so it never leaves. Letting the scan exceed the queue's room broke its bound in a cut. So an actor that has had one acknowledgement makes way.
- A small state whose Saves are dropped is sent whole, with no probe first.

`TestBusyActorsDoNotKeepAMissedSaveFromBeingCopied` and `TestOverdueSavesGetMoreOfTheLeadersTime`, in `internal/shard`, fail without these.

That alone was not enough. In the same case the lag still reached 30 s in 40, and the oldest lost write was 19 s old.

## Slowing the writers

A trace then showed that time was no longer the limit: the sender used under 30 ms of credit a second. Both of its windows, of 1.3 MB each, were full, and a frame took up to 3.9 s to be answered. That includes the home's own commit, for which it waits.

So after a second with over 1.5 s of lag, the heaviest namespaces pay for each Save with two that are acknowledged, by count and by bytes (`standby/send_slow.go`). While one is in debt, its `Quota` has a `write_pause`, and its hosts refuse new calls of the methods that last wrote.
A pause ends a second after the last acknowledgement. A cut, a full standby, an election, a seeding and a recovery each excuse the lag until the watermark has passed them.

Two options were rejected untried. Reporting the lag to gateways as a backlog would refuse reads too. The disk's pause refuses after the handler, as `disk_full`.

In one run, which counted only Saves, the lag stayed at or under 4.3 s for 75 s, and the oldest lost write was under 0.1 s old.

It costs writers about half of the copy's rate while they are slowed, and a method that only sometimes writes may have a read refused. It slowed only calls, by refusing them, and [began too late](scan-outlasts-the-slowing.md). [A line of Saves at the home](standby-never-catches-up.md) has since replaced most of it.

The tests are `slowing_test.go`, in `internal/shard` and `internal/sdkcore/host`, and `slowing.test.ts`.

With that line, one rerun of the first case lost a write that was 7.4 s old. That is within the target of 10 s, but the case allows 5 s. It was not traced.

[A later trace](first-tries-pass-for-repeats.md#slowed-large-writes-timed-out) of large writes showed one cause of such lags: once the queue has dropped Saves, states are sent whole, which is far slower. Writers are now slowed before that, and the lag there fell from 7 s to 1 s.

## A queue that overflows at once

That left a queue which overflows before a Save is overdue. In a test whose small window stands in for the starved processor, all of the lag came from the first 0.75 s, in which nobody was slowed.

Each of these was built, and **all were taken out.**

| Change | Eight busy writers | 1,500 at 400 writes a second | What went wrong |
|---|---|---|---|
| None | 8.8 s | 7.7 s | |
| Writes count as outrunning the copy from the first Save that is dropped | 6.0 s | 1.8 s | By reading: a cut overflows the queue too, and must slow nobody. |
| The same, but only once the standby has acknowledged something since | 6.0 s | 3.4 s | Too little. |
| And they then get the copy's rate, not twice that | 3.8 s | 3.4 s | It slowed a single burst that the copy carried in 2 s, which a test of backlogs showed. |
| Only if the copy needs over 3 s for what it lacks, and they then get a quarter of its rate | 4.8 s | 8.0 s | The simulator's seed 5477011707827699311 broke P5: among short cuts, a call was refused as `overloaded`. |

So the 0.75 s are what tells load from a cut. **Left to try:** begin sooner, but only delay Saves until then, and refuse no call.

**What stayed open.** What is written before the slowing begins still has to be sent. 200 writers saved 8 MB before the sender's first tick, which a window of 32 KiB takes 30 s to carry. None of the changes helped there.
Only a wait as soon as the queue is full would, and that would stop `local` writes at the start of every cut.

The first case needs eight cores. On five, its lag stayed under 2 s in one run, and the oldest lost write was 0.1 s old. So nothing shows that its 7.4 s had this cause.

## The fix

[Two streams](../two-streams.md) replaced all of the above. A Save now waits as soon as the queue is full, which can delay `local` writes for up to 0.9 s at the start of a cut, and refuses none.
In the two tests the lag fell from 8.8 s and 30 s to under a second: `TestTheCopyOfSlowedWritersIsAtMostASecondBehind` and `TestABurstLeavesTheCopyAtMostASecondBehind`, in `internal/shard`.

## A starved home took its own slowness for a cut

The first case still lost writes that were 9.4 and 5.2 s old when other programs took the home's core too. With 5 busy loops on that core it passed. With 14 the lag rose to 9.7 s in 15 s, and a write of 6.3 s was lost.

**The cause,** from a trace of each tick. The node itself stood still for up to 1.5 s at a time, so the standby seemed silent. Every actor left the steady stream, and the writers were let go, as for a cut.
That backlog then went at 40 actors in each round trip, resting on a budget that had nothing to give, while new writes took the core. Each pause added more than had been sent since the last.

**The fix** (`standby/send_arrears.go`): **only a cut makes answered writes background work.** A silence is a cut once it has lasted 2.5 s of the sender's own ticks. The writes of a shorter one are *arrears*, and are sent at once, outside the budget and the paced window.
Nobody waits for them by a rule of its own. They share the steady stream's bottleneck, so its limit shrinks, and that slows the writers. Writes that join a backlog under 5 s old, as after an election, are arrears too.
A congested leader also no longer drops the standby's answers, or leaves them behind calls.

| With 12 to 14 busy loops | The lag | The oldest write that was lost |
|---|---|---|
| Before | Rose by a second each second | 6.3 s |
| Arrears, but a lost frame proves a cut | Up to 7.8 s, on a busier machine | None |
| Arrears, in two runs | 0.8 and 0.9 s at the median, and 4.0 and 2.1 at most | None |

**Wrong guess:** that a lost frame tells a cut from slowness. A starved node loses frames too.

**What no design can do.** To a home, a standby that is frozen for over 0.9 s looks just like a cut, which may delay no write for longer. So the writes of that silence are answered, and the lag reaches its length.

`TestTheWritesOfShortSilencesDoNotWaitForSpareTime`, `TestTheWritesOfACutWaitForSpareTime` and `TestBusyActorsDoNotWaitForSpareTimeAfterAnElection` each have a mutant.

## A starved standby

The same case was then run the other way round: the home had three cores, and both other nodes shared one with 12 busy loops. They stood still for over a second about every four, and took about half of the 4,000 writes.
With arrears alone the lag still rose by a second each second, and a write of 8.1 s was lost.

Each silence let a whole line of Saves go, which was a second's writes, and then reset the steady stream's limit. New writes took two thirds of what the holder could do, and no line stood for long enough that anybody was refused.

**Tried, and left out** (`experiments/variants/overloaded-standby.patch`, which applies to `68dc3aed`): gather evidence across silences. The holder must have answered late or fallen silent again before it had all the arrears, and then taken some for a second with no frame lost.
From then until they are sent, the steady stream has its least limit, and the namespaces that wait are refused whenever the holder has just answered.

| | The lag, on real processes | In the shards' model, over 45 s |
|---|---|---|
| Arrears alone | Over 9 s within 15 s, in two runs | 18.9 and 9.4 s |
| The least limit after any late answer | Over 9 s | |
| And a line that has once been too long keeps its writers refused | 1.2 to 7.5 s in one run, and over 9 s in another | |
| The least limit from a second silence on | | 7.2 and 7.4 s, but among short cuts a write waited for 1.7 s |
| Both, once there is that evidence | See below | 7.7 and 7.3 s |

The model misled. In three alternate runs each on a quiet machine, the lag after 30 s was 31.8, 29.6 and 30.1 s without the patch, and 23.8, 27.5 and 29.5 with it. It refused over half of the writes, and the lag still rose. Those runs were not traced.

**Wrong guess:** that the standby stood still, so that only its own word could tell this from cuts.

**The cause,** from a trace of each tick on real processes. The holder was merely slow: it took 400 of a shard's 1,000 deltas a second, and lost no frame. It answers all that it has taken with one commit, so the gaps between its answers grew with what it was sent.
The home kept 3.4 MB in flight, and so made the silences itself. Each let the line go, and reset the limit. Hosts heard of a pause only with a lease or an answered Save, and it ran out between two lumps, so they refused a tenth of the writes where three fifths were too many.

**The fix** (`standby/send_strain.go`).

- A second in which every answer is late, while Saves wait and the arrears do not shrink, proves a *strain*. A cut makes only one lump of answers late. The strain outlasts silences, and sizes the windows by the holder's own quickest answer.
- If the last answer was late and the mesh still hears the holder's node, a silence is no cut. Writers then wait for up to 2.5 s. A cut takes the link within a second, and lets them go.
- A host whose Save must wait is told of a pause at once, by a `Saved` that names no actor. Hosts of 0.3.0 heed that too.
- Actors whose deltas are in flight are no longer evicted by a silence, and so sent twice.

The case has 4,000 writes a second of 4 KB, and the lag is the worst shard's, every 3 s for 25 s. Others loaded the machine heavily (load 50 to 70 on 32 cores).

| Build | The lag's peak in each run | At the end | Answered a second |
|---|---|---|---|
| Before | 24 s, and rising | 24 | 3,700 |
| The strain alone | 9; and 25, rising, after a silence of 3 s had passed for a cut | | 700 to 1,300 |
| A young backlog then counts as arrears | 7, 8, 19 | 0.5, 3.1, 7.3 | 700 to 1,400 |
| Writers wait while the node is heard, if they were waiting already | 6, 4, 1.2 | 0.6, 0.6, 1.0 | 700 to 1,400 |
| **Or if its last answer was late; a window that silences do not shrink** | 2.2, 10, 2.2 | 1.6, 4.0, 1.3 | 1,000 to 1,600 |

The median of the last row's 27 samples is 1.6 s. In the shards' model the lag fell from 18.9 s to under 2.

**What failed on the way.** A window that shrank at every slow answer left writers a tenth of what a holder could take, if that also stood still by itself. Counting prompt answers as weak evidence refused writers among short cuts that lose no frame.
The simulator then showed a strain that outlived the late answers for as long as any line stood, and a least window of one Save. Both refused writers whom the old rules served, in 5 seeds of 60.
[Two of those seeds still do](slow-copy-refuses-in-a-cut.md), with pauses on top of the late answers.

**What is left.** The lag is at least as long as the holder's slowest answer. A node that is not heard at all for a second, or takes nothing for 2.5 s, still cannot be told from a cut, and the writes of that silence are answered: hence the 10 s. Writers then wait until those are copied.
A starved standby slows its home's writers until it is replaced, which needs another that is twice as quick for a minute.

The tests are in `internal/shard/sender_strain_test.go`, with four mutants. The change also moved the timing of the test of short cuts, where a Save then waited through two of them, for 1.14 s. One that a lost frame has held up now goes after 0.9 s in all.

## A starved home with many elections

An audit with 60 shards, on a machine at a load of 166, lost writes of 14 actors that were 62 to 105 s old, with no cut. The home had 367 elections in 117 s, and went on answering. Those that were read had 200 KB of state.

**The cause,** by its logs and the shards' model. Each election leaves a backlog, and once that is 5 s old, even the actors that go on writing are background work. That stood aside for calls, and a large state needs many steps.

**The fix.** An overdue backlog keeps its floor while calls queue. And four written actors at a time, the oldest first, are sent outside the budget (`standby/send_pressed.go`).
`TestAStarvedHomeGoesOnCopyingTheActorsThatWrite` fails without the second. To make arrears of all written actors would send a whole cut's backlog at once, wherever a leader moves after the heal. That was not tried.

**Not shown on real processes.** The audit's load was not repeated. A home throttled to 0.05 of a core a node stopped answering writes within 10 s. Destroyed a minute in, it lost the last writes of three actors, which were 57 s old by then. That breaks Y3 as it is worded, and was not traced.
Writes that a former leader had yet to send are still found only by a scan, on the budget. The writers of a backlog are still not made to wait for it.
