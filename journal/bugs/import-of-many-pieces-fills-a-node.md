# An import of four million empty pieces took a node past its budget

**How it showed.** Found by an outside test of bad input. A hand-made request of 8 MB took a node with a budget of 1 GiB to 1.6, and was answered after 10 to 17 s.

**Cause.** Frames are measured before they are decoded, but the routes for backups and restores take protobuf over HTTP. Their bound on pieces came only after decoding.

**Fix.** `wire.UnmarshalWithin` applies the frames' measure to those bodies, and to a backup's records. The limit is 64 MiB, as for a host's frame.

**Cost.** One more pass over each request's tags.

**Test.** `TestARestoreOfVeryManyPiecesIsNotDecoded`.
