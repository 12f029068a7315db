# Replicated actors hung when every other datacenter was short of disk space

**This bug is fixed in part.** Found by an outside test of the whole system. With 1.4 GiB free on every node, which the documents called ample, a replicated kind's write timed out. So did its actor's reads, its move and its destroy, and reads of actors whose hook for waking writes.

**Cause.** A holder refuses copies with under four reserves free, to keep room for its own actors. The sender tried the other datacenters in turn, for ever. The write had been saved at home, so its host could neither answer, nor stop, nor run a hook.

**Fix** (`standby/room.go`).

- Once no detour takes a copy, the sender marks its frames to the standby as a last resort. They have only what callers wait for.
- The holder takes those down to two reserves, which is where `berth status` warns. Below that it takes small overwrites, and the writes of an actor that its home has marked for a destroy or a move.
- If it still refuses, the waits fail at once. The home ends that generation, and refuses to wake the actor for 2 s, as `not_replicated`.

Taking last resorts as a datacenter takes its own writes was not built. One large datacenter could then fill a small one, and stop its actors.

**Cost.** One optional field, which a holder of an earlier release ignores, so that such calls fail at once. Other datacenters' copies can take two more reserves than before. The first call waits about a quarter of a second for each datacenter that is tried.

**What is left.** Under two reserves, a write that grows its actor is refused only after it has been saved. No read may show that state until it has a copy, so those fail too. A hook for waking that grows the state does the same.
To refuse such a write beforehand, hosts would need a limit for each kind, in both SDKs: `DiskLimit` is for a whole namespace, whose `local` kinds must go on.

**Tests.** `TestAnAwaitedWriteIsCopiedThoughEveryDatacenterIsShortOfRoom` and `TestAWriteThatNoDatacenterHasRoomForFailsSoonAndBlocksNoDestroy`. `TestAReplicatedActorIsReadAfterAWriteThatNoDatacenterHadRoomFor` is expected to fail.
The first script passes on real processes with 1,400, 650 and 350 MiB free.

## What an outside test of that fix found

| It showed | Cause | State |
|---|---|---|
| A large awaited write timed out with 1.4 GiB free, and wedged its actor. | Uploads of `local` actors, which waited for room, kept all four places. | Fixed: one is given up for it, and later begins again (`room.go: makeWay`). |
| After a refused write of 5.4 MB, an actor with a hook could not be destroyed. | The holder spared a marked actor's writes only if they were not in pages. | Fixed in part: it takes pages too, of a state under half of its room above the reserve. With no bound, one destroy could stop the holder's own actors from growing. |
| An actor that had moved off a full datacenter, of two, could not be read. | Its new home must send a whole copy, which counts as growth. | Open, and only reasoned about. The old home could keep the state as its copy, or the move could be refused. |

`TestUploadsThatWaitForRoomMakeWayForAnAwaitedOne` and `TestALargeWriteThatWasRefusedForRoomBlocksNoDestroy` failed before.
`TestAnActorThatNoDatacenterCanHoldIsDestroyed` and `TestAReplicatedActorIsReadAfterAMoveOffAFullDisk` are expected to fail.
