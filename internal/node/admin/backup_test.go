package admin

import (
	"context"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/wire"
)

func TestTheReleaseOfOneDatacenterAcceptsNoOthersLoss(t *testing.T) {
	var (
		a       *Admin
		decided *wire.Binding
	)
	leader := func(f wire.Frame) bool {
		m := f.Body.(*wire.Hold)
		a.Receive(wire.Frame{Body: &wire.Held{Seq: m.Seq, Decided: decided, Lives: []uint32{2, 3}}})
		if !decided.Releases(m.Lives) {
			decided = &wire.Binding{Version: m.Version + 1, ReleasedLives: wire.MergeLives(decided.GetReleasedLives(), m.Lives)}
		}
		return true
	}
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 1)}, {Name: "b", Nodes: make([]cluster.Node, 1)}}}
	a = New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), Transmit: leader, View: mesh.New(c, wire.NodeAddr(0, 0), 0).View})
	if err := a.Hold(t.Context(), false, false, "c"); err.GetCode() != wire.CodeBadRequest || decided != nil {
		t.Fatalf("an unknown name gets %v, and releases %v", err, decided)
	}
	if err := a.Hold(t.Context(), false, false, "b"); err != nil || !decided.Releases([]uint32{0, 3}) || decided.Releases([]uint32{2}) {
		t.Fatalf("the release of b gets %v, and releases %v", err, decided)
	}
	if err := a.Hold(t.Context(), false, false, ""); err != nil || !decided.Releases([]uint32{2, 3}) {
		t.Fatalf("the release of all gets %v, and releases %v", err, decided)
	}
}

// b has only just begun to serve again, and a has yet to hear its beat.
func TestTheFirstReleaseCoversALossThatOnlyItsDatacenterKnowsOf(t *testing.T) {
	var (
		a       *Admin
		decided *wire.Binding
	)
	leaders := func(f wire.Frame) bool {
		m := f.Body.(*wire.Hold)
		a.Receive(wire.Frame{Body: &wire.Held{Seq: m.Seq, Decided: decided, Lives: []uint32{0, f.To.DC()}}})
		if !m.MetBy(decided) {
			decided = &wire.Binding{Version: m.Version + 1, ReleasedLives: m.Lives}
		}
		return true
	}
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 1)}, {Name: "b", Nodes: make([]cluster.Node, 1)}}}
	a = New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), Transmit: leaders, View: mesh.New(c, wire.NodeAddr(0, 0), 0).View})
	if err := a.Hold(t.Context(), false, false, "b"); err != nil || !decided.Releases([]uint32{0, 1}) {
		t.Fatalf("the release gets %v, and releases %v", err, decided)
	}
}

// A survivor that was rejoining has waited for the lost datacenter, and serves only a moment after the declaration.
func TestAReleaseWaitsForASurvivorThatIsAboutToServe(t *testing.T) {
	var (
		a        *Admin
		decided  *wire.Binding
		refusals = 3
	)
	leaders := func(f wire.Frame) bool {
		m := f.Body.(*wire.Hold)
		if refusals--; refusals >= 0 {
			a.Receive(wire.Frame{Body: &wire.Held{Seq: m.Seq, Error: wire.Errorf(wire.CodeNoMajority, "a reaches 1 of 2 datacenters")}})
			return true
		}
		a.Receive(wire.Frame{Body: &wire.Held{Seq: m.Seq, Decided: decided, Lives: []uint32{0, 1}}})
		if !m.MetBy(decided) {
			decided = &wire.Binding{Version: m.Version + 1, ReleasedLives: m.Lives}
		}
		return true
	}
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 1)}, {Name: "b", Nodes: make([]cluster.Node, 1)}}}
	a = New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), Transmit: leaders, View: mesh.New(c, wire.NodeAddr(0, 0), 0).View})
	if err := a.Hold(t.Context(), false, false, "b"); err != nil || !decided.Releases([]uint32{0, 1}) {
		t.Fatalf("the release gets %v, and releases %v", err, decided)
	}
}

func TestAnUnansweredPartOfARestoreMayHaveTakenEffect(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	silentLeader := func(wire.Frame) bool { cancel(); return true }
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 1)}}}
	a := New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), Transmit: silentLeader, View: mesh.New(c, wire.NodeAddr(0, 0), 0).View})
	if _, err := a.Restore(ctx, &wire.Restore{Datacenter: "a"}); !err.GetMaybe() {
		t.Errorf("it is said to have had no effect: %v", err)
	}
}

func TestAPartOfARestoreWhoseRepeatMeetsAFullDiskMayHaveTakenEffect(t *testing.T) {
	var a *Admin
	copies := 0
	leader := func(f wire.Frame) bool {
		if copies++; copies > 1 { // the first was written, and its answer lost
			a.Receive(wire.Frame{Body: &wire.Restored{Seq: f.Body.(*wire.Restore).Seq, Error: new(wire.Space).Refusal()}})
		}
		return true
	}
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 1)}}}
	a = New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), Transmit: leader, View: mesh.New(c, wire.NodeAddr(0, 0), 0).View})
	if _, err := a.Restore(t.Context(), &wire.Restore{Datacenter: "a"}); !err.GetMaybe() {
		t.Errorf("it is said to have had no effect: %v", err)
	}
}

func TestAnUpgradedClusterRefusesAnImportByAnEarlierCommand(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Name: "a", Nodes: make([]cluster.Node, 1)}}}
	a := New(Config{Cluster: c, Self: wire.NodeAddr(0, 0), Versions: func() *wire.Versions { return &wire.Versions{Active: wire.Version3} }})
	if _, err := a.Restore(t.Context(), &wire.Restore{Import: true}); err.GetCode() != wire.CodeBadRequest {
		t.Errorf("it gets %v", err)
	}
}
