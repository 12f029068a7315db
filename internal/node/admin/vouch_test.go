package admin

import (
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/wire"
)

func TestOnlyItsOwnDatacenterMayVouchForANode(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 3)}, {Nodes: make([]cluster.Node, 3)}}}
	for from, want := range map[wire.Addr]bool{wire.NodeAddr(0, 1): true, wire.NodeAddr(1, 0): false} {
		vouched := false
		a := New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), Vouch: func(*wire.Vouch) { vouched = true }})
		a.Receive(wire.Frame{From: from, Body: &wire.Vouch{Seq: 1}})
		if vouched != want {
			t.Errorf("a vouch from %v: taken is %v, want %v", from, vouched, want)
		}
	}
}
