package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

func TestANodeWithAFullDiskLeaves(t *testing.T) {
	const diskMB = 448
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 4, Shards: 1, HostsPerDC: 1})
	full := w.processes("node", usEast)[3]
	w.limitDisks([]dev.Process{full}, diskMB)
	hog := filepath.Join(full.Data, "store", "incoming", "hog")
	w.must(os.WriteFile(hog, nil, 0o600))
	w.must(os.Truncate(hog, (diskMB-100)<<20))
	w.untilReported(usEast, "full")
	w.run(0, "node remove "+full.Name)
	w.until("it has stopped", func() bool { return w.processes("node", usEast)[3].State == provision.StateDown })
}
