# The check missed a recovery that refused a call at once

**How it showed.** Mixed seeds 450377554930594027 and 306244779963661483 broke P5: during a cut or just after it, a call to an actor of the caller's own datacenter failed as `unavailable`.

**Cause.** Berth was right. In both, that datacenter had adopted the actor from a lost one, and its copy lacked a receipt. Such a copy [waits 30 s](../../docs/reference/durability.md#the-standby-copy), and P5 does not cover an actor that awaits recovery.

The simulator read the disks every 100 ms to learn which actors await one, and took a call to have met a recovery only if a reading fell within the call. These calls made one attempt, as over HTTP, and were refused in half a millisecond.
A refusal that was missed fails a seed only near a cut, which made it rare.

| Option | Verdict |
|---|---|
| Believe the error's text | Berth could then excuse itself. |
| Count the last reading before the call too | It would excuse a refusal up to 100 ms after a recovery had ended. |
| **Read the disks at the call's answer too** | Chosen. The condition is the same, and must still hold while the call is under way. |

**Test.** Both seeds are in `TestSeedsThatOnceFailed`, and fail without the change.
