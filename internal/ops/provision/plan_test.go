package provision

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/net/pki"
)

const threeDatacenters = `{
  "datacenters": [
    {"name": "a", "nodes": [{"address": "10.0.0.1:1", "http": "10.0.0.1:2"}]},
    {"name": "b", "nodes": [{"address": "b.example:1", "http": "127.0.0.1:2"}]},
    {"name": "c", "nodes": [{"address": "10.0.0.3:1", "http": "10.0.0.3:2"}]}],
  "round_trips_ms": {"a": {"b": 10, "c": 90}, "c": {"b": 20}}}`

func initFrom(t *testing.T, text, dir string) error {
	path := filepath.Join(t.TempDir(), "plan.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	plan, err := ReadPlan(path)
	if err == nil {
		_, err = plan.Init(dir)
	}
	return err
}

func TestInitWritesFoldersThatStandAlone(t *testing.T) {
	dir, machine := t.TempDir(), t.TempDir()
	if err := initFrom(t, threeDatacenters, dir); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(filepath.Join(dir, "b-node-1"), filepath.Join(machine, "b-node-1")); err != nil {
		t.Fatal(err)
	}
	config, err := cluster.LoadConfig(ConfigPath(machine, "b-node-1"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := pki.Load(pki.Identity{Datacenter: "b", Node: "b-node-1"}, pki.Files{CA: config.CA, Cert: config.Cert, Key: config.Key}); err != nil {
		t.Error(err)
	}
	if config.Listen != ":1" || config.HTTP != "127.0.0.1:2" || config.Cluster.Datacenters[1].Rank != 2 {
		t.Errorf("the central node's configuration is %+v", config)
	}
	m, err := ReadManifest(filepath.Join(dir, ManifestFile))
	if err != nil || m.CA != filepath.Join(dir, CAFile) || len(m.Processes) != 3 || m.RoundTripsMS["b"]["c"] != 20 {
		t.Errorf("the manifest is %+v, %v", m, err)
	}
	if err := initFrom(t, threeDatacenters, dir); err == nil {
		t.Error("a second init overwrote the first")
	}
}

func TestBadPlanWritesNothing(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"nodes"`, `"machines"`, "unknown field"},
		{`10.0.0.1:1`, `10.0.0.1`, "a-node-1: address and http"},
		{`10.0.0.3:1`, `10.0.0.1:1`, "used nowhere else"},
		{`"10.0.0.1:1`, `" 10.0.0.1:1`, "a-node-1: address and http"},
		{`"datacenters"`, `"hosts": ["https://lb.example"], "datacenters"`, "no scheme or port"},
		{`"datacenters"`, `"shards": 12, "shards": 24, "datacenters"`, "given twice"},
		{`, "c": 90`, ``, "between a and c"},
		{`"datacenters"`, `"shards": 999, "datacenters"`, "999 shards"},
	} {
		dir := filepath.Join(t.TempDir(), "cluster")
		err := initFrom(t, strings.Replace(threeDatacenters, c.old, c.new, 1), dir)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s for %s: got error %v, want one with %q", c.new, c.old, err, c.want)
		}
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("with %s for %s: it wrote the folder", c.new, c.old)
		}
	}
}
