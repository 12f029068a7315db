package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/ops/dev"
)

// promisesJournal counts its lines in the typed state, and keeps each under a key of its own. One handler writes both.
var promisesJournal = actor.Spec[struct{ Count int }]{
	Name: "journal",
	Methods: actor.Methods[struct{ Count int }]{
		"add": func(c *actor.Context, s *struct{ Count int }, _ []byte) ([]byte, error) {
			s.Count++
			c.Put(fmt.Sprintf("%03d", s.Count), []byte("a line"))
			return nil, nil
		},
		"get": func(c *actor.Context, s *struct{ Count int }, _ []byte) ([]byte, error) {
			var lines []string
			for key := range c.Scan("") {
				lines = append(lines, key)
			}
			return json.Marshal(map[string]any{"Count": s.Count, "Lines": lines})
		},
	},
	OnStateLost: func(*actor.Context, *struct{ Count int }) error { return nil },
}

// promisesEach makes a request of 24 actors of a kind at once, through one node.
func promisesEach(node dev.Process, kind, method, suffix string, headers ...string) []answer {
	answers := make([]answer, 24)
	var all sync.WaitGroup
	for i := range answers {
		all.Go(func() {
			answers[i] = fetch(method, fmt.Sprint(node.URL, "/v1/namespaces/default/actors/", kind, "/k", i, suffix), "", headers...)
		})
	}
	all.Wait()
	return answers
}

func promisesUntilAll(w *world, node dev.Process, kind, method, suffix string) (answers []answer) {
	w.until("every "+kind+" answers", func() bool {
		answers = promisesEach(node, kind, method, suffix)
		for _, a := range answers {
			if a.Status != http.StatusOK {
				return false
			}
		}
		return true
	})
	return answers
}

// "Each handler is a transaction", and state that is merely older is an older state: one that the actor has had.
// Two disks go back by under a second beside a running third, and the host runs on. No link between datacenters is cut.
func TestStateIsNeverASpliceOfTwoHistories(t *testing.T) {
	soak(t)
	w, nodes, lossy := promisesStartWithLossyLinks(t)
	w.host(usEast, promisesJournal)
	promisesUntilAll(w, nodes[0], "journal", "POST", "/call/get")
	promisesUntilAll(w, nodes[0], "journal", "POST", "/call/add")
	promisesAtOnce(w, w.Pause, nodes[:2]...)
	promisesAtOnce(w, w.Snapshot, nodes[:2]...)
	lossy.Store(true)
	promisesAtOnce(w, w.Resume, nodes[:2]...)
	promisesEach(nodes[0], "journal", "POST", "/call/add", "Berth-Timeout-Ms", "300")
	promisesAtOnce(w, w.Kill, nodes[:2]...)
	promisesAtOnce(w, w.Rollback, nodes[:2]...)
	lossy.Store(false)
	promisesAtOnce(w, w.Start, nodes[:2]...)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		promisesEach(nodes[2], "journal", "POST", "/call/add", "Berth-Timeout-Ms", "300")
	}

	promisesUntilAll(w, nodes[2], "journal", "POST", "/reschedule") // so that each is read from the disks
	spliced, example := 0, ""
	for _, a := range promisesUntilAll(w, nodes[2], "journal", "POST", "/call/get") {
		var got struct{ Lines []string }
		if w.must(json.Unmarshal([]byte(a.Body), &got)); len(got.Lines) != a.Count {
			spliced, example = spliced+1, a.Body
		}
	}
	if spliced > 0 {
		t.Errorf("%d of 24 actors have a state that no run of their handlers can make, such as %s; the status reports a loss: %v",
			spliced, example, w.reports(usEast, "lost data"))
	}
}

// "A destroy is proposed only after the actor's hook for it has run", unless "no host that may run the actor is alive".
// The nodes of a datacenter restart together. Its host never stops.
func TestADestroyRunsItsHookAfterTheNodesRestart(t *testing.T) {
	soak(t)
	w, _, nodes := startSmall(t)
	var hooked sync.Map
	w.host(usEast, actor.Spec[actor.NoState]{
		Name:      "tidy",
		Methods:   actor.Methods[actor.NoState]{"get": func(*actor.Context, *actor.NoState, []byte) ([]byte, error) { return nil, nil }},
		OnDestroy: func(c *actor.Context, _ *actor.NoState) error { hooked.Store(c.ID(), true); return nil },
	})
	for round := range 3 {
		actors := promisesUntilAll(w, nodes[0], "tidy", "POST", "/call/get")
		promisesAtOnce(w, w.Kill, nodes...)
		w.each(w.Start, nodes...)
		var destroying sync.WaitGroup
		for i, a := range actors {
			destroying.Go(func() {
				for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
					got := fetch("DELETE", fmt.Sprint(nodes[i%3].URL, "/v1/namespaces/default/actors/tidy/k", i), "", "Berth-Actor-Id", a.ID)
					if got.Status == http.StatusOK || got.Code == "stale_actor" {
						return
					}
				}
			})
		}
		destroying.Wait()
		skipped := 0
		for _, a := range actors {
			if _, ran := hooked.Load(a.ID); !ran {
				skipped++
			}
		}
		if skipped > 0 {
			t.Fatalf("after restart %d, %d of %d actors were destroyed without their hook, though their host was alive", round+1, skipped, len(actors))
		}
		w.ready(nodes...)
	}
}

// promisesDamage stops a node cleanly, cuts each of its files of one kind to half its size, and expects it to come back and be refilled.
func promisesDamage(t *testing.T, pattern string) {
	w, c, nodes := startSmall(t)
	w.host(usEast, actor.Spec[actor.NoState]{Name: "page", Methods: actor.Methods[actor.NoState]{
		"fill": func(c *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
			c.Put("text", []byte(strings.Repeat(c.ID(), 50)))
			return nil, nil
		},
	}})
	promisesUntilAll(w, nodes[0], "page", "POST", "/call/fill")
	w.each(w.Stop, nodes[0])
	paths, _ := filepath.Glob(filepath.Join(nodes[0].Data, "store", "state", pattern))
	if len(paths) == 0 {
		t.Fatal("the node has no file like", pattern)
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		w.must(err)
		w.must(os.Truncate(path, info.Size()/2))
	}
	if !promisesComesBack(w, nodes[0]) {
		t.Fatal(promisesLastWords(nodes[0]))
	}
	c.add(usEast)
	promisesUntilAll(w, nodes[0], "page", "POST", "/reschedule") // reads each state; the world then fails if any node has panicked
	promisesUntilAll(w, nodes[0], "page", "POST", "/call/fill")
}

// "A node that returns with an old, empty or corrupt disk catches up", and "a corrupt store is moved to corrupt/, and refilled".
func TestANodeWithATruncatedTableCatchesUp(t *testing.T) {
	soak(t)
	promisesDamage(t, "*.sst")
}

func TestANodeWithATruncatedBlobFileCatchesUp(t *testing.T) {
	soak(t)
	promisesDamage(t, "*.blob")
}
