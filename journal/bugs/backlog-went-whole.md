# A large actor that outran its standby was sent whole, again and again

**How it showed.** Two replicated writes failed in a move of 1 GiB that began 8 s after the gigabyte had been written. The move had nothing to do with it: a replicated call waits until the standby has all earlier writes.

**Cause.** Catching up by changed keys gave up in two cases, and heavy writes meet both. It had to list all keys at once, within the sender's window. And it read their values at different moments, so the Saves of that whole time had to fit the queue.
Each time it threw away what it had sent, and began the whole state. So the wait grew with the actor's size, and not with the backlog.

**Fix.** The store's cursor can now seek, and all values come from one ([the options](../catching-up-large-actors.md)). The sender also no longer sends a whole state that the holder already has, while the Save that it lacks is yet to commit.

An actor that is written faster than one shard's window can be copied still falls behind, and its replicated calls wait for that backlog. [The figures](../ten-gibibytes.md).

**Tests.** `TestABacklogCostsOnlyWhatHasChanged` and `TestACursorSeeksBothWaysInItsOwnMoment`.
