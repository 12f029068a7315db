# A copy kept a large value that a small one had replaced

When an actor's state shrank from 100 KiB to one byte, the standby kept the new value in the copy's record, and the old one beneath it in the table of states. Recoveries were right. But the space was neither freed nor counted, and data that a user had cleared stayed on disk.
A typed state is one key that every delta writes, so that could last for the actor's life. No release had the bug.

| Option | |
|---|---|
| Delete the table's key whenever an entry enters the record | Rejected. An actor that writes a new small key each time would pay for two. |
| Read the table first | Rejected. A read costs about as much as the key that it saves. |
| Work out from the state's size, before and after, how much a delta has replaced | Chosen at first. If that is over 1 KiB, entries that were not in the record already go to the table. It takes no read, and never more keys than having no entries in records. |

**What that left.** An old value of up to 1 KiB could still lie beneath its successor, so a short secret that an actor had cleared stayed on its standby's disk.

**The second fix.** The sizes also show whether a delta has replaced anything that was not in the record. If so, each entry that enters the record deletes its key in the table.
To write it to the table instead would keep a counter out of its record for good, once any delta had left it alone.

**Cost.** An actor that overwrites another small key with each Save costs its standby one more key for each. One that repeats a key, or adds new ones, costs what it did.

**Tests.** `TestASmallEntryDoesNotKeepTheLargeOneThatItReplaces` and `TestAClearedValueOfAKilobyteLeavesTheCopy`, in `internal/shard/standby`. Each failed before its fix.
