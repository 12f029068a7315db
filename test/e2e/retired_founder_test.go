package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

// On its old disk and file the founder knows no other node, so only they can tell it.
func TestARetiredFounderOnItsOldDiskIsToldToStop(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 1, Shards: 1, HostsPerDC: 1})
	founder := w.processes("node", usEast)[0]
	stopped := func() bool { return w.processes("node", usEast)[0].State == provision.StateDown }
	nodeFile := filepath.Join(filepath.Dir(founder.Data), "node.json")
	alone, err := os.ReadFile(nodeFile)
	w.must(err)
	w.each(w.Snapshot, founder)
	w.run(0, "dc add --yes "+usWest)
	w.run(0, "dc add --yes "+euWest)
	w.run(0, "dc retire --yes "+usEast+" --url "+w.processes("node", usWest)[0].URL) // so that `berth dev` keeps its folder
	w.until("it has stopped", stopped)

	w.each(w.Rollback, founder)
	w.must(os.WriteFile(nodeFile, alone, 0o600))
	w.each(w.Start, founder)
	w.until("it has stopped again", stopped)
}
