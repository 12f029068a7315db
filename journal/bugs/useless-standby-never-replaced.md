# A standby that took nothing was never replaced

A standby that is silent or full for ten minutes should give way to another. Until it does, `local` writes have no copy. Tests found two ways in which those minutes never ended, and a third fault beside them.

| What happened | Why |
|---|---|
| A full standby stayed for as long as any `replicated` read came within each ten minutes | The home took "no room" from the refusals of the last frame. A probe needs no room, so its answer said that all was well, and the count began again. The status flickered likewise. |
| Each election began the count again | It was only in memory. A cluster with one datacenter down is just where nodes are restarted. |
| A full standby was sent 150 MiB in 30 s, for 2.5 MiB of state | Each refused state was read and sent again at every tick. |

**Fix.** Every answer says whether the holder has room, whatever its frame needed. While it has none it gets only probes, and the actors that a call waits for. The count is saved with the stream.

**Cost.** A write that only deletes no longer reaches a full standby, which would have taken it. Few Saves are of that kind, since most have a receipt, and a destroy still frees its copy.

**Tests.** `TestAStandbyWithNoRoomIsReplacedAlthoughItAnswersProbes`, `TestElectionsDoNotPutOffTheReplacementOfASilentStandby` and `TestAStandbyWithNoRoomIsNotSentTheSameAgainAndAgain` in `internal/shard`.
