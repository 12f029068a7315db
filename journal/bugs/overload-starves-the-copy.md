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

**Still open.** With that line, one rerun of the first case lost a write that was 7.4 s old. That is within the target of 10 s, but the case allows 5 s. It was not traced.

**Expected to fail,** for what is left: `TestTheCopyOfSlowedWritersIsAtMostFiveSecondsBehind`. A small window stands in for the starved processor, so its cause may differ.

[A later trace](first-tries-pass-for-repeats.md#slowed-large-writes-timed-out) of large writes showed one cause of such lags: once the queue has dropped Saves, states are sent whole, which is far slower. Writers are now slowed before that, and the lag there fell from 7 s to 1 s.
That does not help if the queue overflows within 0.75 s, or while a large state is being sent, so the expected failure stays. The first case needs eight cores, and has not been run again.
