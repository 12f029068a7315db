package e2e

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"berth.dev/berth/internal/ops/dev"
)

func TestADeletedNamespaceLeavesTheDisks(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 2, NodesPerDC: 3, Shards: 3, HostsPerDC: 1})
	w.host(usEast, dossier)
	kept := w.fileInANewNamespace(usEast)
	c := w.client(usEast)
	var texts []string
	file := func(round int) {
		for i, length := range []int{2, 40} { // a table keeps the first, and a blob file the second
			var text strings.Builder
			for range length {
				text.WriteString(rand.Text())
			}
			w.until("a dossier is written", func() bool {
				_, err := w.call(c.Actor("default", "dossier", fmt.Sprint(round, i)), "put", []byte(text.String()))
				return err == nil
			})
			texts = append(texts, text.String()[8:20])
			w.until("it is copied", func() bool { return len(w.disksWith(texts[len(texts)-1])) == 2 })
		}
	}
	file(1)
	w.run(0, "namespace create first")
	w.run(0, "namespace delete --yes first") // which also moves those from the log into tables
	file(2)
	old := w.processes("node", usWest)[0]
	w.each(w.Snapshot, old)
	backup := filepath.Join(t.TempDir(), "backup")
	w.run(0, "backup --dc us-east "+backup)

	w.run(0, "namespace delete --yes default")
	wantGone := func() {
		for i, text := range texts {
			if found := w.disksWith(text); found != nil {
				t.Errorf("text %d is still on the disks of %v", i, found)
			}
		}
	}
	wantGone()
	if len(w.disksWith(kept[8:20])) != 2 {
		t.Error("another namespace's state has gone too")
	}
	if a := w.do(404, usWest, "POST", "k/call/add", ""); a.Code != "unknown_namespace" {
		t.Errorf("a call gets %s", a.Body)
	}
	w.wantRefusal("namespace create default", "never used again")
	w.wantRefusal("namespace resume default", "has been deleted")
	w.wantRefusal("namespace delete --yes nothing", "no namespace")
	if listed := w.run(0, "namespace list"); strings.Contains(listed, "\ndefault") {
		t.Errorf("the namespaces are %s", listed)
	}

	if out := w.run(0, "restore --dc us-east "+backup); !strings.Contains(out, " 4 have been destroyed") {
		t.Errorf("a restore says %s", out)
	}
	if out := w.run(1, "restore --as-new --yes "+backup); !strings.Contains(out, " 4 failed") || !strings.Contains(out, " 1 have keys that other") {
		t.Errorf("a restore as new actors says %s", out)
	}

	w.each(w.Rollback, old)
	w.each(w.Start, old)
	w.run(0, "namespace delete --yes default")
	wantGone()
}
