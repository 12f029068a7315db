package provision

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"berth.dev/berth/internal/tenant/auth"
)

func newFolder(t *testing.T) string {
	dir := t.TempDir()
	plan := strings.NewReplacer(`"datacenters"`, `"hosts": ["balancer.example"], "datacenters"`, `"10.0.0.1:2"}`,
		`"10.0.0.1:2"}, {"address": "10.0.1.1:1", "http": "10.0.1.1:2"}, {"address": "10.0.2.1:1", "http": "10.0.2.1:2"}`)
	if err := initFrom(t, plan.Replace(threeDatacenters), dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestLaterCertificatesKeepThePlansHosts(t *testing.T) {
	m, err := ReadManifest(filepath.Join(newFolder(t), ManifestFile))
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range []string{"a-node-1", "a-node-9"} {
		if subject, _ := m.Subject(node); !slices.Contains(subject.Hosts, "balancer.example") {
			t.Errorf("%s would be certified for %q", node, subject.Hosts)
		}
	}
}

func TestNoNodesFolderKeepsAWithdrawnKey(t *testing.T) {
	dir := newFolder(t)
	next, err := auth.NewSigner(filepath.Join(t.TempDir(), "next.pem"))
	if err != nil {
		t.Fatal(err)
	}
	want := next.Key(auth.Everywhere)
	if err := WriteKeys(dir, &auth.Keys{Keys: []auth.Key{want}}); err != nil {
		t.Fatal(err)
	}
	for _, folder := range []string{".", "a-node-1", "c-node-1"} {
		if keys, err := auth.ReadKeys(filepath.Join(dir, folder, KeysFile)); err != nil || len(keys.Keys) != 1 || keys.Keys[0].ID != want.ID {
			t.Errorf("%s has %+v, %v", folder, keys, err)
		}
	}
}

func TestANodeIsAddedOnceTheFirstHasGone(t *testing.T) {
	dir := newFolder(t)
	if err := os.RemoveAll(filepath.Join(dir, "a-node-1")); err != nil {
		t.Fatal(err)
	}
	added := Addition{Name: "a-node-4", DC: "a", PlannedNode: PlannedNode{Address: "10.0.3.1:1", HTTP: "10.0.3.1:2"}}
	if added.Check(dir) == nil {
		t.Error("the cluster would be told of a node whose folder cannot be written")
	}
	if err := Unlist(dir, "a-node-1"); err != nil {
		t.Fatal(err)
	}
	if err := added.Check(dir); err != nil {
		t.Error(err)
	}
}

func TestCommandsThatChangeTheManifestAtOnceLoseNoChange(t *testing.T) {
	dir := newFolder(t)
	m, err := readManifest(filepath.Join(dir, ManifestFile))
	if err != nil {
		t.Fatal(err)
	}
	var all sync.WaitGroup
	for _, p := range m.Processes {
		all.Go(func() {
			if err := Unlist(dir, p.Name); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if m, err = readManifest(filepath.Join(dir, ManifestFile)); err != nil || len(m.Processes) > 0 {
		t.Errorf("%d nodes are still listed: %v", len(m.Processes), err)
	}
}
