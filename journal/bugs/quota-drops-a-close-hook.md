# A quota dropped what a close hook wrote

Found by an outside test of the whole system. A user left while the namespace was at its `state_bytes`. The close hook turned `true` into `false`, which is a byte longer. The user stayed online for good, also after the quota was raised. Both SDKs did it.

**Cause.** The hook was judged as a call is. Its refusal counted as its own failure, so its writes were dropped and the connection was removed. But a close has no caller who could try again.

**Fix.** A close hook may grow past a quota, within the bounds that SQL's deletes have. Clients can cause closes at will, so it is not spared without limit. Past those bounds the host answers `disk_full`, and the close is sent again, as on a full disk (`sdkcore/host/quota.go: chargeGrowth`).

The other work that Berth starts was read for the same mistake. Alarms and tasks' steps are tried again, and the other hooks were already spared. A refused connect or message is told to its client.
A hook for sleep or for a destroy still saves nothing once the namespace has used up the hooks' tolerance, as [the manual](../../docs/operations/full-disk.md) says.

**Cost.** Close hooks share the tolerance that hooks for waking have, and can use it up. One that waits for room runs more than once. No format changed.

**Tests.** Two stories in `test/transcripts/tasks.txt`, which both SDKs replay.
