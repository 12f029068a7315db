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
