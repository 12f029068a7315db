package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/cli"
	"berth.dev/berth/internal/ops/dev"
)

// importAs returns what the command said, if it failed.
func (w *world) importAs(name, key, export string) string {
	command := exec.CommandContext(w.ctx, binary, "actor", "import", name, key, "--dir", w.options.Dir)
	command.Stdin = strings.NewReader(export)
	if said, err := command.CombinedOutput(); err != nil {
		return fmt.Sprint(string(said), err)
	}
	return ""
}

func TestActorsAreExportedAndRestoredIntoAnotherCluster(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 2, NodesPerDC: 1, Shards: 2, HostsPerDC: 1})
	east, west := filepath.Join(t.TempDir(), "east"), filepath.Join(t.TempDir(), "west")
	for i := range 20 {
		w.add(usEast, fmt.Sprint("k", i), 1)
	}
	w.do(201, usWest, "PUT", "unwritten", "")
	old := w.add(usWest, "moved", 1)
	w.run(0, "backup --dc us-west "+west)
	w.do(200, usWest, "POST", "moved/move", `{"home": "us-east"}`)
	w.add(usEast, "moved", 2)
	alarms := w.remind(w.client(usEast), "kept", 8*time.Second)
	w.run(0, "backup --dc us-east "+east)

	export := w.run(0, "actor export counter moved --dc us-west")
	w.run(3, "actor export counter nobody")
	for key, c := range map[string]struct{ file, says string }{
		"moved": {export, "the key has an actor"}, "short": {export[:len(export)-1], "cut short"}, "copy": {export, ""},
		"empty": {w.run(0, "actor export counter unwritten"), ""},
	} {
		if said := w.importAs("counter", key, c.file); !strings.Contains(said, c.says) || c.says == "" && said != "" {
			t.Fatalf("the import of %s says %q", key, said)
		}
	}
	w.do(404, usEast, "GET", "short?consistent=true", "")
	w.add(usWest, "copy", 3)
	w.add(usWest, "empty", 1)
	for range 2 { // a mistaken destroy, and then the same again
		w.do(200, usEast, "DELETE", "moved", "")
		w.importAs("counter", "moved", w.run(0, "actor export counter moved --from "+west+" --from "+east))
		if w.add(usEast, "moved", 3).ID == old.ID {
			t.Fatal("a destroyed actor is back")
		}
	}

	w.must(w.cluster.Stop())
	w.options.Dir, w.options.Datacenters, w.options.Shards = t.TempDir(), 3, 5
	w.up()
	restore := "restore --json --home us-east=eu-west " + west + " " + east
	if got := decoded[cli.Imported](w, w.run(0, restore)); got != (cli.Imported{Restored: 22 + len(alarms.refs)}) {
		t.Fatalf("the restore says %+v", got)
	}
	w.do(200, usEast, "GET", "unwritten?consistent=true", "")
	if a := w.add(usWest, "moved", 3); a.Home != euWest {
		t.Errorf("the actor is in %s", a.Home)
	}
	for i := range 20 {
		w.add(euWest, fmt.Sprint("k", i), 2)
	}
	w.do(200, usEast, "DELETE", "k0", "")
	if got := decoded[cli.Imported](w, w.run(0, restore)); got != (cli.Imported{RestoredBefore: 21 + len(alarms.refs), Destroyed: 1}) {
		t.Fatalf("the second restore says %+v", got)
	}
	w.add(usWest, "moved", 4)
	w.until("the alarms ring with no call", func() bool { return alarms.rung(euWest) == len(alarms.refs) })
}
