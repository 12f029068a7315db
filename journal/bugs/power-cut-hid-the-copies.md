# After a power cut, `declare-lost` said that there was no complete copy

**How it showed.** Before any release. [Every machine lost power](../machines-with-copies.md#4-a-loss-of-power-loses-nothing), and all but us-east came back. The status and `berth dc declare-lost us-east` said that no complete copy was in reach,
both before the declaration and straight after it. All its actors then came back from the standby. An operator who believed that would wait for us-east, or restore an older backup.

**Cause.** A holder reports the earliest watermark among the namespaces that are copied, and takes their list from its node. A node that has restarted gets it from shard 0, once that serves. After a power cut every shard rejoins, and these waited for the very datacenter that was gone.
So there was no list, and the report was zero. The watermarks were on disk all along. Our first guess, that the standby's restart had voided them, was wrong.

A holder also reported zero for any datacenter that counted as heard. One does for 2.5 s after it has died, and for as long after a new leader or a rejoin.

**Fix.** When shard 0 refuses a census, it adds the records that it has saved, if the node asks for them. The node keeps them apart, and its leaders use them only for this report. A holder now reports on every datacenter, and the status picks out the silent ones as it did before.

| Other option | Why not |
|---|---|
| Use the settings that the node already has | Tried. A node saves no namespace's record, so those are the founding ones, and any later setting has another version. |
| Have the node learn the saved records | They may be out of date, and tokens, suspensions and erasing copies go by them. |
| Take the list from the watermarks | A namespace that was never seeded has none, so the copy would pass for complete. |
| Say "not known yet" | It would be known only after the decision that it is for. |

**Test.** `TestCopiesAreReportedAfterAPowerCutEverywhere`, on real processes.
