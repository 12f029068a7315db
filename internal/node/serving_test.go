package node

import (
	"errors"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

func TestLagKeepsOnlyANodeThatHasJustStartedFromServing(t *testing.T) {
	n := new(node)
	if n.exceptLag(store.ErrOnlyLags) == nil {
		t.Error("a node serves before it has ever caught up")
	}
	n.served.Store(true)
	if err := n.exceptLag(store.ErrOnlyLags); err != nil {
		t.Errorf("a node stops serving for lag alone: %v", err)
	}
	if n.exceptLag(store.ErrFull) == nil {
		t.Error("a full disk is overlooked")
	}
}

func TestANodeServesWhileItGoesRoundADeadLink(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 3)}}}
	nodes, n, stuck := c.Nodes(), new(node), errors.New("shard 0 has no working link")
	m := mesh.New(c, nodes[0], 0)
	thirdHears := func(heard ...wire.Addr) {
		status := &wire.Status{Leads: []uint64{0}}
		for _, node := range heard {
			status.Hears = append(status.Hears, uint32(node))
		}
		m.Heard(0, nodes[2], status)
		m.Settle(0)
		n.view.Store(m.View())
	}
	if thirdHears(nodes[0], nodes[1]); n.exceptDeadLink(stuck, true) == nil {
		t.Error("a node serves before it has ever caught up")
	}
	if n.served.Store(true); n.exceptDeadLink(stuck, true) != nil {
		t.Error("a node stops serving for one dead link")
	}
	if n.exceptDeadLink(store.ErrFull, false) == nil {
		t.Error("a full disk is overlooked")
	}
	if thirdHears(nodes[0]); n.exceptDeadLink(stuck, true) == nil {
		t.Error("a dead node passes for a dead link")
	}
}
