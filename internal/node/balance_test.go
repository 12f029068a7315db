package node

import (
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/balance"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

// A node that thaws has heard nobody for a long time, through no fault of theirs.
func TestSilenceCountsOnlyWhileTheJudgeRuns(t *testing.T) {
	c := &cluster.Cluster{Shards: 1, RebuildAfterS: 15, Datacenters: []cluster.Datacenter{{Nodes: make([]cluster.Node, 3)}}}
	n := &node{self: wire.NodeAddr(0, 0), store: new(store.Store)}
	n.roster.current.Store(c)
	n.linkTable.Store(&map[wire.Addr]*link{})
	n.view.Store(mesh.New(c, n.self, 0).View())
	b := balancer{node: n, silence: map[wire.Addr]time.Duration{}}
	for survey := 1; survey <= 150; survey++ {
		if dead := b.survey()[1].Health == balance.Dead; dead != (survey == 150) {
			t.Fatalf("in survey %d, dead is %v", survey, dead)
		}
	}
}

func TestStaleMembersRemoveNoNode(t *testing.T) {
	nodes := []cluster.Node{{}, {}, {}, {}, {Standing: cluster.Leaving}}
	c := &cluster.Cluster{Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: nodes}}}
	n := &node{self: wire.NodeAddr(0, 3)}
	n.roster.current.Store(c)
	n.view.Store(mesh.New(c, n.self, 0).View())
	n.roster.mu.Lock() // so that any change to the roster shows, as a wait
	done := make(chan struct{})
	go func() {
		(&balancer{node: n}).seeOut(nil)
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(10 * time.Second):
		t.Fatal("removed a node by members that may be stale")
	}
}
