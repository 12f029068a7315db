package provision

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"berth.dev/berth/internal/cluster"
)

// FuzzPlan checks that a plan that is taken gives files that nodes will take.
func FuzzPlan(f *testing.F) {
	f.Add([]byte(threeDatacenters))
	dir := f.TempDir()
	path := filepath.Join(dir, "plan.json")
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		_, _ = ReadManifest(path)
		plan, err := ReadPlan(path)
		if err != nil {
			return
		}
		if !json.Valid(text) {
			t.Fatal("some of the file was ignored")
		}
		c, err := plan.Cluster()
		if err != nil {
			return
		}
		node := c.Datacenters[0].Nodes[0]
		if err := WriteConfig(dir, node.Name, ListenAddress(node.Address), node.URL, *c, cluster.Auth{}); err != nil {
			t.Fatal(err)
		}
		defer os.RemoveAll(filepath.Join(dir, node.Name))
		if _, err := cluster.LoadConfig(ConfigPath(dir, node.Name)); err != nil {
			t.Fatal(err)
		}
	})
}
