# A catch-up after many deletes stalled its leader

**How it showed.** In a review of [catching up from one cursor](backlog-went-whole.md), before any release had it.

**Cause.** The sender sought each changed key, and read what came next. From a deleted key, the store steps over all the deleted keys that follow it. So the time grew as the square of their number, while each key was charged 20 µs and a step took 190 of them.
An actor that empties a queue or drops a table deletes just so.

One seek and read on the real store, as the mean of 50, in one run on a busy machine:

| Deleted keys in a row | In a write buffer | Once flushed |
|---|---|---|
| 20,000 | 3.5 ms | 0.04 ms |
| 200,000 | 34 ms | 0.7 ms |

By those figures, one step of 4 ms would hold the leader's thread for up to 6 s.

**Fix.** The sender remembers the last gap that its cursor has crossed, and knows without reading that any key in it is absent. A cursor sees one moment, so a gap stays one. To cross it once still costs what any scan pays there.

**Test.** `TestABacklogPassesEachStretchOfDeletedKeysOnce`.
