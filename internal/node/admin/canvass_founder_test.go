package admin

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

// Its records may be from another history, and a higher version would undo a revocation at the asker.
func TestAFounderOnDisksFromWhenItWasAloneTellsNobodyItsNamespaces(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Voting: &wire.Voting{Version: 2, Voters: 0b11}, Datacenters: []cluster.Datacenter{
		{Name: "a", Nodes: make([]cluster.Node, 1)}, {Name: "b", Nodes: make([]cluster.Node, 1), Added: true, NonVoting: true},
	}}
	for _, alone := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var (
				a    *Admin
				told atomic.Bool
			)
			self := wire.NodeAddr(0, 0)
			a = New(Config{Cluster: c, Self: self, Namespaces: namespace.NewSet(nil), View: mesh.New(c, self, 0).View, Transmit: func(f wire.Frame) bool {
				switch m := f.Body.(type) {
				case *wire.Census:
					a.Receive(wire.Frame{Body: &wire.Namespaces{Seq: m.Seq, SoleVoter: alone, Namespaces: []*wire.Namespace{{Name: "acme", Version: 9}}}})
				case *wire.Namespaces:
					told.Store(true)
				}
				return true
			}})
			go a.FollowNamespaces(t.Context())
			synctest.Wait()
			if a.Receive(wire.Frame{From: wire.NodeAddr(1, 0), Body: &wire.Canvass{Sum: 1}}); told.Load() == alone {
				t.Errorf("with a shard that is the sole voter (%v), the node answers: %v", alone, told.Load())
			}
		})
	}
}
