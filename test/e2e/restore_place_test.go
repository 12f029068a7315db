package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

// Only us-east and the lost datacenter run vaults. The operator wants everything in eu-central.
func TestARestoreSaysWhereActorsWent(t *testing.T) {
	w := start(t, 1)
	w.run(0, "namespace set default --standby off") // or the actors would be recovered with no restore
	w.host(euWest, vault)
	w.host(usEast, vault)
	for _, dc := range []string{usEast, euWest} {
		_, err := w.call(w.client(dc).Actor("default", "vault", dc), "fill", []byte("key"))
		w.must(err)
	}
	w.add(euWest, "idle", 1)
	w.add(euWest, "called", 1)
	path := filepath.Join(t.TempDir(), "backup")
	w.run(0, "backup "+path+" --dc "+euWest)
	w.must(w.Lose(w.ctx, euWest))
	w.until("it is declared lost", func() bool { _, err := w.berth("", "dc", "declare-lost", euWest, "--yes"); return err == nil })
	w.awaitHeld(apNortheast, "called")

	code, out, notes := w.try("restore " + path + " --dc " + euCentral)
	if code != 1 || !strings.Contains(notes, "no host in eu-central has ever run default/vault") ||
		!strings.Contains(out, " 2 restored, 1 of them in ap-northeast") {
		t.Fatalf("the restore exits with %d:\n%s%s", code, out, notes)
	}
	if out := w.run(0, "restore "+path+" --dc "+usEast); !strings.Contains(out, " 1 restored\n") {
		t.Fatalf("where vaults run: %s", out)
	}
}
