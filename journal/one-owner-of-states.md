# One owner for the table of states
<!-- topic: The standby copy -->

## The problem

Fourteen files read or wrote actors' stored state by naming its table. A copy in another datacenter is kept up by deltas, and a delta is right only on top of the very state that its revision names.
So any writer that changes a state and leaves its revision alone corrupts the copy silently, and for good. Four did: the mark after a loss, a restore, the erasure of a partial restore, and an arrival.

## What was built

`shard/states` alone may name the two tables, of entries and of last Saves, and `test/layers` checks that. It has one observer, which hears of every Save and of every other new number. Ten methods left `Home`, and nothing changed on disk.

The compiler does not make a writer call `Renumber`. The simulator does: after every commit it requires that one revision names one state.

## How a change that is not a Save is numbered

| Option | |
|---|---|
| Use up a generation, as a move does | The first design. A wake reads the last generation before it marks the state, and reservations hold the next one in advance, so both would have had to change. Callers would also see generations jump. |
| The last generation, with the shard's beat as the Save's number | An overwrite already ranks itself so. But each change must then raise the beat, and a restore writes many pages. |
| **The last generation, and a count from 2^62** | Chosen. It is above every Save of that generation and below the next generation's first. It needs no other write, and the first release compares such numbers correctly. |

An arrival takes the number (its binding's generation, 0). That is the revision which backups already gave it, so old and new files still compare as equal. The record matters because a state with no entries and no number has no revision.

The numbers are written whether or not the namespace is copied. A holder may be slow to hear that copying was turned off and on again, and its old copy must then fail to match.

## A wrong guess

`Revision` first read the durable number, to go with the durable entries. That was [a bug](bugs/blank-state-took-an-earlier-number.md).
