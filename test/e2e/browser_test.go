package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"berth.dev/berth/internal/ops/dev"
	"berth.dev/berth/internal/ops/provision"
)

func needBrowser(t *testing.T) {
	if _, err := os.Stat("browser/node_modules"); err != nil {
		t.Skip("run `make browser` first, as `make test` does")
	}
}

// browse runs a file of tests in browser/ against the cluster. See browser/harness.js.
func (w *world) browse(file string) {
	w.Helper()
	_, err := os.ReadDir("browser") // so that go test does not reuse a result from before a change there
	w.must(err)
	command := exec.CommandContext(w.ctx, "node", "--test", "--test-reporter=spec", filepath.Join("browser", file))
	command.Env = append(os.Environ(), "BERTH_MANIFEST="+filepath.Join(w.options.Dir, provision.ManifestFile))
	out, err := command.CombinedOutput()
	w.Logf("%s", out)
	w.must(err)
}

func TestConsole(t *testing.T) {
	needBrowser(t)
	start(t, 3).browse("console.test.js")
}

func TestConsoleOfALoneDatacenter(t *testing.T) {
	needBrowser(t)
	startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 1}).browse("lone.test.js")
}

func TestAWhiteboardSurvivesItsDatacenter(t *testing.T) {
	needBrowser(t)
	startWith(t, dev.Options{NodesPerDC: 1, Standby: new(true)}).browse("survival.test.js")
}

func TestWhiteboard(t *testing.T) {
	needBrowser(t)
	start(t, 1).browse("whiteboard.test.js")
}

func TestTheAgentsPage(t *testing.T) {
	needBrowser(t)
	typescript(t)
	start(t, 1).browse("agent.test.js")
}
