# A host filled a node's log

**How it showed.** Five connections of a host put 300 MiB in a node's log in 11 s.

**Cause.** A host's last frame may be a `Welcome` with an error as long as a frame, and the node logged that whole. The log limited its lines by number, and not by size.

**Fix.** The log cuts every text in a line to 2 KiB, whoever wrote it (`node/telemetry/log.go: shorten`).

**Tests.** `TestALongTextIsCutShort` in `internal/node/telemetry`, and `TestAHostCannotFillANodesLog` on a cluster.

**Cost.** The end of an error of over 2 KiB is not logged.
