# An evacuated datacenter refused the copies of a home that was cut off with it

Found by an outside test of a fix. No release had it.

**How it showed.** A home was cut off together with an evacuated datacenter. Each replicated call timed out in doubt for the whole cut, though that datacenter is promised to take such copies.

**Cause.** So that [recoveries could go without it](recovery-waits-for-everyone.md), it took no copy until a majority knew.

**Fix.** That change was undone, so recoveries wait for an evacuated datacenter again.

**Test.** None was added.
