# Calls that wait for the standby held its watermark still

**How it showed.** The first test that destroyed a datacenter under `replicated` writes lost none of them. But `berth dc declare-lost` said that the copies were complete only up to the moment when those writes had begun, 6 s before the loss.
Every sleeping actor would have been told that time, and the lag would have grown for as long as the load lasted.

**Cause.** A call that waits has its actor checked, and the check was dated by the namespace's watermark, since the actor might have an older change that no scan had found yet. The watermark cannot pass the date of an actor that is unacknowledged.
So it moved only at a tick at which no call was waiting. With eight callers that was one tick in ten, and with more it would be none. The simulator missed it, since it looks at the watermark only once its callers have stopped.

**Fix.** The check is dated by the present. A scan that is owed or under way holds the watermark back by itself, and gives its own date to an actor that is queued already.

**Tests.** `TestCallsThatWaitDoNotHoldTheWatermarkBack` in `internal/shard`, and `TestActorsOutliveTheirDatacenter`.
