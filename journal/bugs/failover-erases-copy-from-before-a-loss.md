# A failover erased the only copy of writes from before a loss

Found by an outside test of a fix. No release had it.

**How it showed.** A home went back to old disks while its standby was cut off, and its actors wrote on. The loss showed, and the standby was cut off again. A deploy turned failover on, and the home died. The standby then erased the only copies of the lost writes, which it should have set aside.

**Cause.** [A complete recovery vouched for the whole of the stay that it ended](failover-blocks-list-for-a-week.md), even one that had had a loss.

**Fix.** That change was undone.

**Test.** None was added.
