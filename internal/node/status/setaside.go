package status

import (
	"fmt"

	"berth.dev/berth/internal/wire"
)

// SetAside counts a datacenter's copies that may have writes which their actors lack.
// They are no problem, since a failover that loses nothing also leaves some.
type SetAside struct {
	Copies uint64 `json:"copies"`
	Bytes  uint64 `json:"bytes"`
	// Counting says that some shard has yet to give its whole count.
	Counting bool `json:"counting"`
}

// setAside returns nil if no shard has found one.
func (a *assembly) setAside(dc wire.DC) *SetAside {
	all := new(SetAside)
	for _, leader := range latestLeaders(a.cluster, dc, a.reports) {
		r := leader.GetSetAside()
		all.Copies, all.Bytes, all.Counting = all.Copies+r.GetCopies(), all.Bytes+r.GetBytes(), all.Counting || r == nil || r.Counting
	}
	if all.Copies == 0 {
		return nil
	}
	return all
}

// diagnoseSetAside names the folders that may hold the only copy of some writes, for as long as they are there.
func (a *assembly) diagnoseSetAside(node wire.Addr, warnings *wire.Omens) {
	name, dc := a.cluster.Node(node).Name, a.dcName(node.DC())
	if folders := warnings.SetAside; len(folders) > 0 {
		a.report(Warning, dc, fmt.Sprintf("%s came back with writes that its shards had gone on without, so acknowledged writes may have been lost. It has set them aside in %s.", name, list(folders)),
			"None was acknowledged if the other disks were intact. Otherwise run `berth backup salvage FOLDER... --to DIR` on that machine, and restore its files. Then delete the folders.")
	}
	if folders := warnings.Corrupt; len(folders) > 0 {
		a.report(Warning, dc, fmt.Sprintf("%s found its store corrupt, and has set it aside in %s.", name, list(folders)),
			"Check its disk. Delete that once the node is ready, unless a loss of data is reported: `berth backup salvage` then reads what it can of it. If the node lacks room to catch up, move it to another disk.")
	}
}

// roomAdvice is for a node that lacks room. A store that it has set aside may be all that is in the way of its refill.
func roomAdvice(warnings *wire.Omens) string {
	const rest = "but delete none of its own files. It then carries on by itself."
	if folders := warnings.GetCorrupt(); len(folders) > 0 {
		return fmt.Sprintf("Move %s to another disk: the node does not use that. Or make other room, %s", list(folders), rest)
	}
	return "Make room on its disk, " + rest
}
