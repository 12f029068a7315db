# A copy kept a large value that a small one had replaced

When an actor's state shrank from 100 KiB to one byte, the standby kept the new value in the copy's record, and the old one beneath it in the table of states. Recoveries were right. But the space was neither freed nor counted, and data that a user had cleared stayed on disk.
A typed state is one key that every delta writes, so that could last for the actor's life. No release had the bug.

| Option | |
|---|---|
| Delete the table's key whenever an entry enters the record | Rejected. An actor that writes a new small key each time would pay for two. |
| Read the table first | Rejected. A read costs about as much as the key that it saves. |
| Work out from the state's size, before and after, how much a delta has replaced | Chosen. If that is over 1 KiB, entries that were not in the record already go to the table. It takes no read, and never more keys than having no entries in records. |

**What is left.** An old value of up to 1 KiB can still lie beneath its successor, until a delta leaves that key alone, or the key or the copy is deleted.

**Test.** `TestASmallEntryDoesNotKeepTheLargeOneThatItReplaces`, in `internal/shard/standby`, failed before the fix.

**Still open.** Up to 1 KiB that an actor has cleared can stay on its standby's disk. `TestAClearedValueOfAKilobyteLeavesTheCopy` shows it, and is expected to fail.
