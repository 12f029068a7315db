package mesh

import (
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

func TestSlowNodesAreTheLastChoiceOfRelayAndOfGatewayAbroad(t *testing.T) {
	c := &cluster.Cluster{Shards: 1}
	for rank := range 3 {
		c.Datacenters = append(c.Datacenters, cluster.Datacenter{Rank: rank, Nodes: make([]cluster.Node, 3)})
	}
	m := gossip(c, func(from, to wire.DC) bool { return from+to == 1 })[wire.NodeAddr(0, 0)]
	for name, choose := range map[string]func() wire.Addr{
		"relay":   func() wire.Addr { return m.View().Via(wire.NodeAddr(1, 0)) },
		"gateway": func() wire.Addr { return m.View().Leader(2, 0) }, // nobody leads
	} {
		first := choose()
		well := m.links.of(first).status
		slow := well.CloneVT()
		slow.Health = &wire.Health{Slow: true}
		m.Heard(0, first, slow)
		m.Settle(0)
		if next := choose(); next == first || next.DC() != first.DC() {
			t.Errorf("the %s was %v, and is %v now that that is slow", name, first, next)
		}
		m.Heard(0, first, well)
		m.Settle(0)
	}
}
