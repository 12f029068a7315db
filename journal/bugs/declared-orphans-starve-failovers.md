# A declaration's orphans kept actors that fail over waiting

**Found by** reading, while looking for why calls to kinds that fail over were [slow again after a declaration](../recovering-with-no-room.md#figures), up to a minute after the loss.

**Cause.** An actor that fails over is adopted when it is first called, unless the sweep has come to it. With many actors or busy survivors, most are still orphans when the operator declares the loss.
All other kinds then become orphans too, and their callers fill the callers' window. A kind that fails over had eight more places under the headroom's limit, but none in that window.
So it drew lots with thousands of calls for each place that came free, and backed off for up to 1.6 s each time.

**Fix.** An actor that fails over counts only its like against the window and the limit. The other kinds count all, and so give way.

**Cost.** For about a round trip, up to twice the window can be under way. Other kinds' orphans wait for as long as those that fail over fill it.

**Figures.** `region-loss.json` ran with 120,000 actors, on four cores of a busy machine. None of the runs had a violation.

| Scale; shards; declared after | 99.9% prompt without the fix, s | With it |
|---|---|---|
| 0.02; 2; 20 s | 5.1 | 5.1 |
| 0.04; 1; 6 s | 29, 14, and 46 in a run that was overloaded before the loss | 25 and 10 |

So calls are slow long after a loss only if orphans are left at the declaration, and the runs are too few and too noisy to show a gain. By reading, two causes remain.
After a declaration the sweep no longer takes the kinds that fail over first, and it waits while the callers' window is full. So each such actor is adopted at its first call, which takes over a second on busy survivors.

**Test.** `TestOtherOrphansDoNotKeepOneThatFailsOverWaiting`, in which none was admitted before.
