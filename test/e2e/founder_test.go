package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

// The founder's folder goes back to when it was alone, during a cut. It waits, until an operator wrongly says that the cluster
// never grew. Even what it confirms after that is not lost.
func TestAFounderOnACopiedFolderWaitsForAnOperator(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 1, Shards: 2, HostsPerDC: 1})
	founder := w.processes("node", usEast)[0]
	nodeFile := filepath.Join(filepath.Dir(founder.Data), "node.json")
	alone, err := os.ReadFile(nodeFile)
	w.must(err)
	w.each(w.Snapshot, founder)
	w.run(0, "dc add --yes "+usWest)
	w.add(usWest, "both", 1)

	w.isolate(usEast)
	w.each(w.Rollback, founder)
	w.must(os.WriteFile(nodeFile, alone, 0o600))
	w.each(w.Start, founder)
	w.until("the founder says why it waits", func() bool {
		return strings.Contains(fetch("GET", founder.URL+"/readyz", "").Body, "was copied while us-east was the only voter")
	})
	if a := w.once(usEast, "PUT", "both", "", "Berth-Timeout-Ms", "4000"); a.Status/100 != 5 {
		t.Fatalf("the founder answered %d %s", a.Status, a.Body)
	}

	w.run(0, "dc vouch --cut-off --yes "+usEast)
	w.add(usEast, "forked", 1)
	w.must(w.Heal(w.ctx))
	w.untilReported(usEast, "move their data folders aside")
	w.each(w.Stop, founder)
	aside, salvaged := filepath.Join(w.options.Dir, "aside"), t.TempDir()
	w.must(os.Rename(founder.Data, aside))
	w.each(w.Start, founder)
	w.add(usEast, "both", 2)
	w.run(0, "backup salvage "+aside+" --to "+salvaged)
	files, err := filepath.Glob(filepath.Join(salvaged, "*"))
	w.must(err)
	w.run(0, "restore --as-new "+strings.Join(files, " "))
	w.add(usWest, "forked", 2)
}
