package gateway

import (
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/wire"
)

func TestACallGoesRoundADeadLinkToItsHost(t *testing.T) {
	s, neighbour := newStage(t), wire.NodeAddr(here, 1)
	s.g.Cluster.Datacenters[here].Nodes = make([]cluster.Node, 2)
	s.mesh = mesh.New(s.g.Cluster, self, 0)
	s.mesh.Heard(0, neighbour, &wire.Status{Leads: []uint64{1}, Hears: []uint32{uint32(self)}})
	s.g.View, s.g.Connected = s.mesh.View, func(wire.Addr) bool { return false }
	s.g.Missed = func(host wire.Addr) bool { return host == host1 }
	s.wait(0)

	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	m := takeSent[*wire.Request](s, neighbour)
	if m.Id != x || m.Version != 1 {
		t.Errorf("forwarded %v", m)
	}
	s.g.Receive(s.now, wire.Frame{From: neighbour, Body: &wire.Reply{Seq: m.Seq, Id: x}})
	s.callerGets(outcome{id: x})

	// One that has been forwarded already stays here, and asks again.
	s.g.Receive(s.now, wire.Frame{From: neighbour, Body: m})
	takeSent[*wire.Ask](s, leader)
}
