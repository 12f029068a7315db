package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

// test/tldraw has tldraw's own server and client, which know nothing of Berth.
func TestTldraw(t *testing.T) {
	needBrowser(t)
	w := start(t, 1)
	w.tldraw("board.test.js")
	w.tldraw("cursors.js", "10", "2", "1")
	w.tldraw("edits.js")
}

// TestTldrawLatency prints the figures of docs/performance.md. It needs a quiet machine.
func TestTldrawLatency(t *testing.T) {
	soak(t)
	start(t, 3).tldraw("cursors.js")
}

func (w *world) tldraw(script string, args ...string) {
	var datacenters []map[string]any
	for _, dc := range []string{usEast, euWest} {
		var urls []string
		for _, node := range w.processes("node", dc) {
			urls = append(urls, node.URL)
		}
		datacenters = append(datacenters, map[string]any{"name": dc, "urls": urls, "environment": dev.HostEnvironment(w.cluster.Manifest(), dc, "")})
	}
	described, err := json.Marshal(datacenters)
	w.must(err)
	command := exec.CommandContext(w.ctx, "node", append([]string{"../tldraw/dist/" + script}, args...)...)
	command.Env = append(os.Environ(), "NODE_ENV=production", "TLDRAW_DATACENTERS="+string(described))
	out, err := command.CombinedOutput()
	w.Logf("%s:\n%s", script, out)
	if err != nil {
		w.Fatalf("%s failed: %v. It needs `make tldraw`", script, err)
	}
}
