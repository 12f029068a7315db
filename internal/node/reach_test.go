package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/mesh"
	"berth.dev/berth/internal/store"
	"berth.dev/berth/internal/wire"
)

func TestANewNodeIsUnfitUntilItIsKnownAbroad(t *testing.T) {
	nodes := []cluster.Node{{}, {}, {}, {Name: "a4", Added: true}}
	cfg := &cluster.Config{Name: "a4", Data: t.TempDir(), Cluster: cluster.Cluster{ID: "test", Shards: 1, Datacenters: []cluster.Datacenter{{Nodes: nodes}}}}
	storage := storeConfig(cfg, slog.New(slog.DiscardHandler))
	storage.FS, storage.Send = vfs.NewMem(), func(wire.Addr, *wire.Replication) bool { return false }
	n := newNode(cfg, nil, storage.Log)
	var err error
	if n.store, err = store.Open(storage); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- n.store.Run(ctx) }()
	defer func() {
		stop()
		if err := errors.Join(<-stopped, n.store.Close()); err != nil {
			t.Error(err)
		}
	}()
	for tick := time.Tick(10 * time.Millisecond); !n.store.Willing(); {
		<-tick
	}
	if n.fit() {
		t.Error("a node that no other datacenter knows of is given replicas")
	}
	if n.roster.unaware.Store(nil); !n.fit() {
		t.Error("a node that has been introduced is unfit")
	}
	if err := cfg.SaveIntroduced(); err != nil || newNode(cfg, nil, storage.Log).roster.unaware.Load() != nil {
		t.Errorf("a spare that restarts must reach every datacenter again (%v)", err)
	}
}

func TestReachNeedsAMajorityAndTheSameRoster(t *testing.T) {
	const ours, newer = 1, 2
	datacenter := cluster.Datacenter{Nodes: make([]cluster.Node, 1)}
	c := &cluster.Cluster{Shards: 1, Datacenters: slices.Repeat([]cluster.Datacenter{datacenter}, 5)}
	for name, test := range map[string]struct {
		rosters []uint32 // of a neighbour in the second datacenter and onward
		want    bool
	}{
		"cut off":                 {nil, false},
		"one other datacenter":    {[]uint32{ours}, false},
		"a majority":              {[]uint32{ours, ours}, true},
		"one knows of more nodes": {[]uint32{ours, ours, newer}, false},
	} {
		n := &node{self: wire.NodeAddr(0, 0)}
		n.roster.checksum.Store(ours)
		m, links := mesh.New(c, n.self, 0), map[wire.Addr]*link{}
		for i, roster := range test.rosters {
			other := wire.NodeAddr(wire.DC(i+1), 0)
			status := &wire.Status{Hears: []uint32{uint32(n.self)}, Leads: []uint64{0}, Roster: roster}
			links[other] = newLink()
			links[other].status.Store(status)
			m.Heard(0, other, status)
		}
		m.Settle(0)
		n.linkTable.Store(&links)
		n.view.Store(m.View())
		if got := n.inReach(); got != test.want {
			t.Errorf("%s: in reach is %v", name, got)
		}
	}
}
