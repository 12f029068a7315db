# Readers that had stopped reading held up all others

**How it showed.** With 200 connections that asked for 40 MB of output and read nothing, another reader at that node took 9 s for ten small events. It went on only when the first of the others ran out of its 45 s for a write.

**Cause.** A node keeps at most 64 MiB of unread output, and drops frames beyond that. Each stalled reader holds a page or two. Also, a reader that had written its page out was charged for it until its next frame, which could be among those dropped.

**The fix.** A page is charged only until it is written. While the room is full, the node hangs up on each reader that has been at one page for 2 s. That loses nothing, since a reader goes on from its last event. The ten events then took 20 ms.
A shorter time for every write would also have cut off slow readers that are in nobody's way.

**The tests** are `TestStalledReadersMakeRoomForOthers` and `TestOutputThatHasBeenShownTakesNoRoom`.
