package balance

import (
	"slices"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

// UnawareOf lists the other datacenters in which a node has no neighbour, since only one that knows of it accepts a link.
// A datacenter is excused if every leader of the first shard among the neighbours has it as lost.
func UnawareOf(self wire.Addr, datacenters int, neighbours map[wire.Addr]*wire.Status) (unaware []wire.DC) {
	aware, lost, leaders := uint32(1)<<self.DC(), ^uint32(0), 0
	for other, status := range neighbours {
		aware |= 1 << other.DC()
		if len(status.Leads) > 0 && status.Leads[0] != 0 {
			lost, leaders = lost&status.Lost, leaders+1
		}
	}
	for dc := range wire.DC(datacenters) {
		if aware&(1<<dc) == 0 && (leaders == 0 || lost&(1<<dc) == 0) {
			unaware = append(unaware, dc)
		}
	}
	return unaware
}

// Drained lists a datacenter's leaving nodes that hold no replica any more.
func Drained(c *cluster.Cluster, dc wire.DC, members []*wire.Members) []wire.Addr {
	return slices.DeleteFunc(c.NodesOf(dc), func(node wire.Addr) bool {
		return c.Node(node).Standing != cluster.Leaving || HoldsAny(members, node)
	})
}

// HoldsAny reports whether a node is a member of any shard.
func HoldsAny(members []*wire.Members, node wire.Addr) bool {
	return slices.ContainsFunc(members, func(m *wire.Members) bool { return Has(m, node) })
}
