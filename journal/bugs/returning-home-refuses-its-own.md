# A home that returns from a cut refuses its own actors

**This bug is open.** It breaks P5. No answer is wrong, and no write is lost.

**How it shows.** In `region-loss.json`, make the fault a `cut` of 90 s. For some seconds after the heal, calls from the returning datacenter to its own actors fail as `overloaded`. A cut of 4 s after a slow period has done it too, in `region-brownout.json`. Release 0.3.0 has the bug.

**Cause.** Three backlogs meet on its leaders: its own writes for its standby, the writes of the neighbour whose standby it is, and the news that its actors have failed over. [The trace](../callers-first-after-a-loss.md#the-old-homes-return) has their shares.

**Tried.** Pages of feeds, and both ends of a sender's backlog, now run on the node's budget. With an early form of the second, a run at a quarter of the peak on 32 quiet cores still had 28,620 violations.
In its first 4 s one node took 11,900 whole copies, its sender worked for 1.8 s, and its commits took 239 ms. The budget was charged 0.7 s.

**Test.** None yet. `TestAHomeThatReturnsLearnsOfItsLostActorsAFewAtATime` covers only the feeds.
