package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/ops/dev"
)

// This follows "Writes that were set aside" in the runbook. An operator's word is wrong, since one disk is old, and so the
// shards go on without acknowledged writes. The machine that has them then comes back.
func TestWritesThatWereSetAsideCanBeRestored(t *testing.T) {
	w, _, nodes := startSmallUncopied(t)
	whole, old, behind := nodes[0], nodes[1], nodes[2]
	tallies := storeTallies
	tallies.OnStateLost = func(*actor.Context, *storeTally) error { return nil } // a hook that writes would shut a restore out
	w.host(usEast, tallies)
	call := func(key, method string) (s storeTally) {
		once := unique() // or the repeat of a call that was cut off would count again
		var a answer
		defer func() {
			if a.Status != http.StatusOK {
				t.Logf("the last answer to %s was %d %s", method, a.Status, a.Body)
			}
		}()
		w.until(key+" answers", func() bool {
			a = fetch("POST", old.URL+"/v1/namespaces/default/actors/tally/"+key+"/call/"+method, "", "Idempotency-Key", once)
			return a.Status == http.StatusOK && json.Unmarshal([]byte(a.Body), &s) == nil
		})
		return s
	}
	keys := []string{"written-since", "read-since", "a", "b", "c", "d"}
	addToAll := func() {
		for _, key := range keys {
			call(key, "add")
		}
	}
	addToAll()
	w.ready(nodes...)
	w.snapshotAsVoter(old)
	w.each(w.Kill, behind)
	addToAll()
	addToAll()
	time.Sleep(2 * time.Second) // for the other datacenters to become witnesses
	w.each(w.Kill, whole)
	w.each(w.Rollback, old)
	w.each(w.Start, old, behind)
	w.vouchWhenAdvised("--off", whole.Name)
	if read, written := call("read-since", "get"), call("written-since", "add"); read.Count != 1 || written.Count != 2 {
		t.Fatalf("no writes were lost: %+v, %+v", read, written)
	}

	w.each(w.Start, whole)
	w.ready(nodes...)
	folders, _ := filepath.Glob(filepath.Join(whole.Data, "set-aside-shard-*"))
	if len(folders) != 3 {
		t.Fatalf("it set aside %q", folders)
	}
	w.untilReported(usEast, folders[0])
	to := t.TempDir()
	listing, err := w.berth("", append([]string{"backup", "salvage", "--to", to}, folders...)...)
	if err != nil || strings.Count(listing, "without a write to \"default/tally/") != len(keys) {
		t.Fatalf("%v: %s", err, listing)
	}
	files, _ := filepath.Glob(filepath.Join(to, "*.backup"))
	out, err := w.berth("", append([]string{"restore", "--dc", usEast}, files...)...)
	if err == nil || !strings.Contains(out, `"default/tally/written-since"`) {
		t.Fatalf("the restore must name the actor that has written since, and ends with %v: %s", err, out)
	}
	before, _, _ := strings.Cut(listing, "tally/written-since")
	file, _, _ := strings.Cut(before[strings.LastIndex(before, to):], " has ")
	if out, err := w.berth("", "restore", file, "--dc", usEast, "--overwrite", "default/tally/written-since"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, key := range keys {
		if got := call(key, "get"); got.Count != 3 {
			t.Errorf("%s is %+v after 3 acknowledged writes; the restore said:\n%s", key, got, out)
		}
	}

	for _, folder := range folders {
		w.must(os.RemoveAll(folder))
	}
	w.until(fmt.Sprint("the status forgets ", folders), func() bool { return !w.reports(usEast, "set them aside") })
}

// The home saves a write in a cut, which is never copied or answered. It cannot know that later, so it keeps that state.
func TestACopyThatAFailoverSetAsideIsCountedAndDiscarded(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Shards: 2, HostsPerDC: 1, Standby: new(true)})
	here, there := &story{world: w, kind: "failover-counter", dc: usEast}, &story{world: w, kind: "failover-counter", dc: euWest}
	here.call("k", "add?home=us-east", "", `{"count":1}`)
	w.isolate(usEast)
	if a := here.try("k", "add", "", "Berth-Timeout-Ms", "1000"); a.Status == http.StatusOK {
		t.Fatalf("a home that is cut off answers %s", a.Body)
	}
	there.call("k", "add", "", `{"count":2}`)
	w.must(w.Heal(w.ctx))
	counted := func(copies uint64) func() bool {
		return func() bool {
			s := w.status(euWest)
			kept := s.Named(usEast).SetAside
			return len(s.Problems) == 0 && (kept == nil && copies == 0 || kept != nil && kept.Copies == copies && kept.Bytes > 0 && !kept.Counting)
		}
	}
	w.until("the status counts the copy", counted(1))
	if out := w.run(0, "status"); !strings.Contains(out, "us-east keeps copies that it has set aside: 1,") {
		t.Errorf("the status does not tell of it:\n%s", out)
	}

	for _, mistake := range []string{"us-east", "mars --older-than 0s", "us-east --older-than 0s -n nobody", "us-east --older-than=-1s"} {
		if code, out, _ := w.try("backup discard --yes " + mistake); code == 0 {
			t.Errorf("a discard of %s says: %s", mistake, out)
		}
	}
	for _, step := range []struct{ args, erased string }{
		{"eu-west --older-than 0s", ": 0,"}, {"us-east --older-than 1h", ": 0,"}, {"us-east --older-than 0s -n default", ": 1,"},
	} {
		if out := w.run(0, "backup discard --yes --dc eu-west "+step.args); !strings.Contains(out, step.erased) {
			t.Fatalf("a discard of %s says: %s", step.args, out)
		}
	}
	w.until("the status counts none", counted(0))
	there.call("k", "add", "", `{"count":3}`)
}
