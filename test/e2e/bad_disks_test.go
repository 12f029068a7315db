package e2e

import (
	"crypto/rand"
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

func storeIsDown(w *world, node dev.Process) bool {
	for _, p := range w.processes("node", node.DC) {
		if p.Name == node.Name {
			return p.State == "down"
		}
	}
	return false
}

func storeWasSetAside(node dev.Process) bool {
	_, err := os.Stat(filepath.Join(node.Data, "corrupt"))
	return err == nil
}

// P7: a node that returns with a corrupt disk is refilled. The test restarts it whenever it ends, as its systemd unit does.
func TestANodeWithADamagedFileIsRebuilt(t *testing.T) {
	soak(t)
	t.Parallel()
	for name, c := range map[string]struct {
		pattern string
		damage  func(path string) error
	}{
		"a blob file is missing": {"*.blob", os.Remove},
		"a table is cut short":   {"*.sst", func(path string) error { return os.Truncate(path, 100) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWith(t, dev.Options{Shards: 3, HostsPerDC: 1})
			node := w.processes("node", usEast)[0]
			key := func(i int) string { return fmt.Sprint(strings.Repeat("k", 150), i) } // values of 128 bytes go to blob files
			for i := range 24 {
				w.add(usEast, key(i), 1)
			}
			w.each(w.Stop, node)
			files, _ := filepath.Glob(filepath.Join(node.Data, "store", "state", c.pattern))
			w.must(c.damage(files[0]))

			_ = w.Start(w.ctx, node.Name)
			ends, other := 0, w.processes("node", usEast)[1]
			for deadline := time.Now().Add(patience); !storeWasSetAside(node); time.Sleep(200 * time.Millisecond) {
				if storeIsDown(w, node) {
					ends++
					_ = w.Start(w.ctx, node.Name)
				}
				if ends >= 4 || time.Now().After(deadline) {
					log, _ := os.ReadFile(filepath.Join(w.options.Dir, "logs", node.Name+".log"))
					t.Fatalf("the node has ended %d times, and has not been rebuilt: %d panics and %d complaints of a size in its log",
						ends, strings.Count(string(log), "\npanic: "), strings.Count(string(log), "size mismatch"))
				}
				for i := range 24 {
					fetch("PUT", other.URL+"/v1/namespaces/default/actors/counter/"+key(i), "", "Berth-Timeout-Ms", "300")
				}
			}
			w.ready(node)
		})
	}
}

var storeFiller = actor.Spec[struct{ Fill string }]{
	Name: "filler",
	Methods: actor.Methods[struct{ Fill string }]{
		"fill": func(_ *actor.Context, s *struct{ Fill string }, _ []byte) ([]byte, error) {
			var fill strings.Builder
			for fill.Len() < 100<<10 {
				fill.WriteString(rand.Text())
			}
			s.Fill = fill.String()
			return nil, nil
		},
	},
}

// The folder of the tables goes while the node runs, so that every flush fails. The node must end, or be rebuilt.
func TestANodeWhoseFlushFailsEndsOrIsRebuilt(t *testing.T) {
	soak(t)
	w := startWith(t, dev.Options{Shards: 3, HostsPerDC: 1})
	w.host(usEast, storeFiller)
	node, c := w.processes("node", usEast)[2], w.client(usEast)
	w.ready(node)
	w.must(os.RemoveAll(filepath.Join(node.Data, "store", "state")))

	var says string
	over := func() bool { return storeIsDown(w, node) || storeWasSetAside(node) }
	for i := 0; i < 2000 && !over() && !strings.Contains(says, "corrupt"); i++ {
		_, _ = w.call(c.Actor("default", "filler", fmt.Sprint(i%4)), "fill", nil)
		says = fetch("GET", node.URL+"/readyz", "").Body + fetch("GET", node.URL+"/healthz", "").Body
		if strings.Contains(says, "the store has stopped") {
			break
		}
	}
	for deadline := time.Now().Add(30 * time.Second); !over(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			health := fetch("GET", node.URL+"/healthz", "")
			t.Errorf("30 s after its store failed the node still runs; /healthz answers %d, and /readyz %s", health.Status, says)
			w.each(w.Kill, node)
			return
		}
	}
}

type storeTally struct{ Count, Told int }

var storeTallies = actor.Spec[storeTally]{
	Name: "tally",
	Methods: actor.Methods[storeTally]{
		"add": func(_ *actor.Context, s *storeTally, _ []byte) ([]byte, error) {
			s.Count++
			return json.Marshal(s)
		},
		"get": func(_ *actor.Context, s *storeTally, _ []byte) ([]byte, error) { return json.Marshal(s) },
	},
	OnStateLost: func(_ *actor.Context, s *storeTally) error {
		s.Told++
		return nil
	},
}

// P6: answered state survives the loss of any one machine, and a power cut. One disk is lost here. Another, which has every
// write, is only slower to come back than the third, which had been down for a while.
func TestOneLostDiskAndASlowBootLoseNoWrites(t *testing.T) {
	soak(t)
	w, _, nodes := startSmall(t)
	whole, wiped, stale := nodes[0], nodes[1], nodes[2]
	w.host(usEast, storeTallies)
	call := func(method string) (s storeTally) {
		w.until("the tally answers", func() bool {
			for _, node := range w.processes("node", usEast) {
				a := fetch("POST", node.URL+"/v1/namespaces/default/actors/tally/k/call/"+method, "", "Berth-Timeout-Ms", "3000")
				if a.Status == http.StatusOK {
					return json.Unmarshal([]byte(a.Body), &s) == nil
				}
			}
			return false
		})
		return s
	}
	call("add")
	w.each(w.Kill, stale)
	w.untilSuspended()
	var saved storeTally
	for range 100 {
		saved = call("add")
	}

	w.each(w.Kill, whole, wiped)
	w.each(w.Wipe, wiped)
	w.each(w.Start, wiped, stale)
	time.Sleep(15 * time.Second)
	w.each(w.Start, whole)
	w.ready(nodes...)
	if got := call("get"); got.Count != saved.Count {
		log, _ := os.ReadFile(filepath.Join(w.options.Dir, "logs", whole.Name+".log"))
		t.Errorf("%d writes were answered, and the tally is %+v; the node that had them all dropped %d replicas, and set aside none: %v",
			saved.Count, got, strings.Count(string(log), "dropped a replica"), !storeWasSetAside(whole))
	}
}

// "If one node is much fuller than its peers, it drops out and they go on." One of those peers is then down for 8 s, as in a reboot.
func TestADatacenterWithOneFullDiskOutlivesARebootOfAnotherNode(t *testing.T) {
	soak(t)
	w, c, nodes := startSmall(t)
	full, rebooted := nodes[1], nodes[2]
	path := filepath.Join(full.Data, "..", "node.json")
	text, err := os.ReadFile(path)
	w.must(err)
	w.each(w.Stop, full)
	w.must(os.WriteFile(path, []byte(strings.Replace(string(text), "{", `{"disk_mb": 1024,`, 1)), 0o600))
	w.each(w.Start, full)
	w.ready(nodes...)
	w.untilThreeVoters()

	// A sparse file among the node's own counts against disk_mb, and so stands for whatever has filled the disk.
	filler := filepath.Join(full.Data, "store", "log", "filler")
	w.must(os.WriteFile(filler, nil, 0o600))
	w.must(os.Truncate(filler, 1<<30))
	w.until("the node drops out", func() bool { return strings.Contains(fetch("GET", full.URL+"/readyz", "").Body, "nearly full") })
	c.add(usEast)

	w.each(w.Stop, rebooted)
	time.Sleep(8 * time.Second)
	w.each(w.Start, rebooted)

	var last answer
	for deadline := time.Now().Add(60 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		served := 0
		for key := range c.last {
			if last = w.once(usEast, "POST", key+"/call/get", "", "Berth-Timeout-Ms", "1000"); last.Status != http.StatusOK {
				break
			}
			served++
		}
		if served == len(c.last) {
			return
		}
	}
	status, _ := w.berth("", "status")
	t.Errorf("60 s after the node is back, a read gets %d %s\n%s", last.Status, last.Body, status)
	w.must(os.Remove(filler))
	w.timed("with room on the third disk, all is served again", func() { c.add(usEast) })
}
