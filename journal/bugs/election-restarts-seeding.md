# An election started a seeding again

An outside stress test found it. With 60,000 actors on a shard and a restart every 7 s, the seeding never passed 20%. Its place was only in memory, so each term began at the first key.

Each second the sender now saves the first key that the standby may lack altogether, and the moment up to which it has the earlier ones (`standby/send_seeding.go`). A new leader goes on from that key, and then scans for changes since that moment.
The record has a key of its own, since an earlier release would take it for a whole watermark. It costs one small write a second during a seeding.

`TestASeedingOutlastsElections`, in `internal/shard`, fails without the fix.
