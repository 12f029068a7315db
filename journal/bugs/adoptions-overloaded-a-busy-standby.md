# Adoptions overloaded a standby that was already busy

**How it showed.** Before any release. With the survivors' cores 90% busy, 19,000 to 28,000 calls to their own actors failed after a declaration of loss, although [adoptions had a window](called-orphans-crowded-out-survivors.md).

**Cause.** The windows' floors and first bursts, summed over all leaders, were more than the holder could carry. Calls that waited their turn also filled their clients' windows.

**Fix.** Adoptions go by how long the survivors' own writes queue. [The design's page](../recovering-with-no-room.md) has the options, figures and tests.
