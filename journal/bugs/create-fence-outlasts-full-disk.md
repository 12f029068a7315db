# Creates were refused for a full disk long after there was room

**How it showed.** In the audit's `fulllocks` with TypeScript, seed 443714040, creates of new keys failed as `disk_full` for 14 s after there was room again. Promise R11 says that writes resume by themselves, and the audit allows that 11 s.
A paused node had been resumed, and two shards were handed back to it just before the disks had room. The refusals said `"no"`, and were retryable. Nothing was lost.

**The cause.** [A repeated create that finds the disk full](full-disk-leaves-doubt.md) fences its key. The shard saved only that some key was fenced: neither which, nor since when (`shard/directory/createfence.go`).

- A new leader therefore refused every create of its shard, though no attempt at those keys was in doubt. So did a leader that had fenced 4,096 keys, which one tenant could bring about.
- It started the fence again, even with room, so leaders that kept changing kept it up without end.

**The fix.** Each fence is saved as a record of about 30 bytes, with its end as an age of the shard. Nothing fences a whole shard any more. A shard keeps at most 1,024, and beyond that leaves a repeat in doubt, which stops nobody.
The record is named by SHA-256, since a tenant could make up a key with the `HashKey` of another's.

**Tests.** `TestANewLeaderFencesOnlyTheKeysThatWereFenced`, `TestChangesOfLeaderDoNotKeepAFenceUp` and `TestAFloodOfRefusedCreatesStopsNoOtherKey`, in `internal/shard`. There are mutants.

**The cost.** Fences take up to about 30 KB of a shard's reserve. Those that have ended stay until the shard changes its leader or needs their place.
A tenant that uses up all 1,024 leaves others' repeated creates with `"maybe"` for `"no"` while the disk is full. The fenced key itself still waits about 23 s.

The change to `TestAFenceOfCreatesEndsThoughLeadersKeepChanging` was checked independently. It keeps its times, and creates the one key that is still fenced, so it is as strict.
