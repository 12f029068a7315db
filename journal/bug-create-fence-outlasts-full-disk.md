# Creates are refused for a full disk long after there is room

**How it showed.** In the audit's `fulllocks` with TypeScript, seed 443714040, creates of new keys failed as `disk_full` for 14 s after there was room again. Promise R11 says that writes resume by themselves, and the audit allows that 11 s.
A paused node had been resumed, and two shards were handed back to it just before the disks had room. The refusals said `"no"`, and were retryable. Nothing was lost.

**The cause.** [A repeated create that finds the disk full](bug-full-disk-leaves-doubt.md) fences its key for 15 s. The shard saves only that some key is fenced: neither which, nor since when (`directory/createfence.go`).

- A new leader therefore refuses every create of its shard, though no attempt at those keys was in doubt.
- It starts the 15 s again, even if there is room, and clears the flag only at their end. So leaders that each last less than 15 s keep the fence up without end.

**Still open.** Nothing has been tried yet. The shard could save the hashes of the first few keys, and now and then the time that is left.

**Tests.** `TestANewLeaderFencesOnlyTheKeysThatWereFenced` and `TestChangesOfLeaderDoNotKeepAFenceUp`, in `internal/shard`, are expected to fail.
