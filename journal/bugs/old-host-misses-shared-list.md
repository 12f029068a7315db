# An old host is blamed for a list of shared values

It is what [shared-object-is-split](shared-object-is-split.md) left.

**How it shows.** A new host saves a list of over 8 KiB, and the actor then runs on a host of 0.1.0, which neither counts nor deletes that entry. If the home measures the actor, it finds more than was declared.
It then charges the namespace for every byte that it writes, until the next `berth namespace set`. Writes may so be refused for a quota that is not used up. Nothing is lost.

**What would not do.** The home could leave the list out of its measure, or do so for old hosts. But any host could then keep megabytes for each actor in that entry, and not be charged.
To charge for it without the host's word, the home would have to keep its size in each placement, and leaders of 0.1.0 would still not.

**Test.** `TestAnOldHostIsNotBlamedForAListOfSharedValues`, which is expected to fail.

**Ended** in 0.4.0, whose nodes [refuse such hosts](../one-predecessor.md). Its test went with that.
