package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/ops/provision"
)

// An operator deletes only the store, and uses the folder for a new cluster whose nodes have the same names.
func TestFilesOfAnEarlierClusterAreNotBelieved(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	data := t.TempDir()
	found := func() *cluster.Config {
		plan, dir := provision.Plan{Shards: 1}, filepath.Join(t.TempDir(), "cluster")
		for i, name := range []string{"a", "b", "c"} {
			port := string(rune('1' + i))
			plan.Datacenters = append(plan.Datacenters, provision.PlannedDatacenter{
				Name: name, Nodes: []provision.PlannedNode{{Address: "127.0.0.1:" + port, HTTP: "127.0.0.1:1" + port}},
			})
		}
		_, err := plan.Init(dir)
		must(err)
		cfg, err := cluster.LoadConfig(provision.ConfigPath(dir, "a-node-1"))
		must(err)
		cfg.Data, cfg.Listen, cfg.HTTP = data, "127.0.0.1:0", "127.0.0.1:0"
		return cfg
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	earlier, later, log := found(), found(), slog.New(slog.DiscardHandler)
	must(Create(earlier))
	must(Run(stopped, earlier, log))
	must(earlier.Cluster.SaveRoster(data))
	must(os.RemoveAll(filepath.Join(data, "store")))

	if err := Create(later); err == nil {
		t.Error("a cluster was founded beside an earlier one's roster")
	}
	if err := Run(stopped, later, log); err == nil || !strings.Contains(err.Error(), "belongs to cluster") {
		t.Errorf("a node that starts beside an earlier cluster's roster gets %v", err)
	}
	if _, err := os.Stat(filepath.Join(data, "store")); err == nil {
		t.Error("the folder was not left untouched")
	}
}
