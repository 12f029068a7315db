# A declaration's orphans kept actors that fail over waiting

**Found by** reading, while looking for why calls to kinds that fail over were [slow again after a declaration](../recovering-with-no-room.md#figures), up to a minute after the loss.

**Cause.** An actor that fails over is adopted when it is first called, unless the sweep has come to it. With many actors or busy survivors, most are still orphans when the operator declares the loss.
All other kinds then become orphans too, and their callers fill the callers' window. A kind that fails over had eight more places under the headroom's limit, but none in that window.
So it drew lots with thousands of calls for each place that came free, and backed off for up to 1.6 s each time.

**Fix.** An actor that fails over counts only its like against the window and the limit. The other kinds count all, and so give way.

**Cost.** For about a round trip, up to twice the window can be under way. Other kinds' orphans wait for as long as those that fail over fill it.

**Test.** `TestOtherOrphansDoNotKeepOneThatFailsOverWaiting`, in which none was admitted before.
