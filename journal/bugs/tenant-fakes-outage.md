# A tenant could make a datacenter look down

**How it showed.** With 70 hosts of one tenant connected, `berth status` said that no node of their datacenter answered, and mentioned `declare-lost`. Every call there succeeded meanwhile.

**Cause.** A node's report listed every host with all its kinds, up to 256 KiB for each. It exceeded a frame, and was dropped.

**Fix.** The hosts in a report take at most 1 MiB, which the namespaces share equally, and what one does not need goes to the others (`node/report.go: listHosts`). Within its share a namespace gets its hosts listed first, and then their kinds.
The status warns of each namespace that was abridged, so it names the culprit. A host's kinds are worked out once, at its first heartbeat, so a tenant cannot make a report late either. The metrics still count every host.
The report stays off the bulk connection, where a snapshot could hold it up.

**Tests.** `TestNoTenantsHostsFillAReport` in `internal/node`, and `TestATenantsHostsCannotMakeADatacenterSeemDown` in `e2e`.

**Cost.** Beyond some thousands of hosts at a node, the status lists and counts only a part of them. `Report` has a new field.
