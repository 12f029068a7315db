package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/provision"
	"berth.dev/berth/internal/wire"
)

// diskWithOrigins runs a datacenter's only node until it has saved its origins.
func diskWithOrigins(t *testing.T) *cluster.Config {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	frames, err := reservePort(t)
	must(err)
	web, err := reservePort(t)
	must(err)
	only := provision.PlannedNode{Address: frames.Addr().String(), HTTP: web.Addr().String()}
	plan := provision.Plan{Shards: 1, Datacenters: []provision.PlannedDatacenter{
		{Name: "a", Nodes: []provision.PlannedNode{only}},
		{Name: "b", Nodes: []provision.PlannedNode{{Address: "127.0.0.1:1", HTTP: "127.0.0.1:2"}}},
		{Name: "c", Nodes: []provision.PlannedNode{{Address: "127.0.0.1:3", HTTP: "127.0.0.1:4"}}},
	}}
	dir := filepath.Join(t.TempDir(), "cluster")
	_, err = plan.Init(dir)
	must(err)
	cfg, err := cluster.LoadConfig(provision.ConfigPath(dir, "a-node-1"))
	must(err)
	must(errors.Join(Create(cfg), frames.Close(), web.Close()))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	ended := make(chan error)
	go func() { ended <- Run(ctx, cfg, slog.New(slog.DiscardHandler)) }()
	for saved := new(wire.Origins); len(saved.Shards) == 0; {
		select {
		case err := <-ended:
			t.Fatalf("the node has ended: %v", err)
		case <-time.After(20 * time.Millisecond):
			must(cluster.LoadFile(filepath.Join(cfg.Data, originsFile), saved))
		}
	}
	stop()
	must(<-ended)
	return cfg
}

// The node starts again after its datacenter was declared lost, and its first link is to a node of the replacement.
func TestADiskFromALostLifeIsReplacedThoughItsOriginsFileIsGone(t *testing.T) {
	cfg := diskWithOrigins(t)
	joins := func() bool {
		credentials, err := Credentials(cfg)
		if err != nil {
			t.Fatal(err)
		}
		n := newNode(cfg, credentials, slog.New(slog.DiscardHandler))
		replacement := &wire.Origins{Shards: map[uint32]*wire.Origin{0: {Life: 70, Replaces: 64}}}
		if err := n.loadOrigins(storeConfig(cfg, n.log)); err != nil {
			t.Fatal(err)
		}
		return n.compareOrigins(wire.NodeAddr(0, 1), replacement)
	}
	if joins() {
		t.Fatal("it joins with its file")
	}
	if err := os.Remove(filepath.Join(cfg.Data, originsFile)); err != nil {
		t.Fatal(err)
	}
	if joins() {
		t.Fatal("a store from a lost life may talk to its replacement's, whose log it could overwrite")
	}
}
