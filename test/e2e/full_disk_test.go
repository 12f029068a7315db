package e2e

import (
	"crypto/rand"
	"errors"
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

// homeDocument keeps a checkpoint of itself when it falls asleep after a read.
var homeDocument = actor.Spec[actor.NoState]{
	Name: "document",
	Methods: actor.Methods[actor.NoState]{
		"write": func(c *actor.Context, _ *actor.NoState, body []byte) ([]byte, error) {
			c.Put("text", body)
			return nil, nil
		},
		"read": func(c *actor.Context, _ *actor.NoState, _ []byte) ([]byte, error) {
			c.SleepAfter(time.Second)
			text, _ := c.Get("text")
			return fmt.Append(nil, len(text)), nil
		},
	},
	OnSleep: func(c *actor.Context, _ *actor.NoState) error {
		text, _ := c.Get("text")
		c.Put("checkpoint", text)
		return nil
	},
}

// docs/operations/full-disk.md: "these still work: calls that only read, also of actors that must be woken; lookups; destroys;
// moves away [...] Hooks for waking, sleeping and destroys are not refused."
func TestFullDisksLeaveEveryActorReadable(t *testing.T) {
	soak(t)
	const actors, textBytes = 168, 512 << 10
	w := start(t, 3)
	s := &story{world: w, kind: homeDocument.Name, dc: usEast}
	w.host(usEast, homeDocument)
	w.host(usWest, homeDocument)
	text := make([]byte, textBytes)
	for i := range actors {
		_, _ = rand.Read(text)
		w.until("a document is written", func() bool { return s.try(fmt.Sprint(i), "write", string(text)).Status/100 == 2 })
	}

	// The disks become too small for what they hold, as when another program takes the space.
	nodes := w.processes("node", usEast)
	for _, node := range nodes {
		path := filepath.Join(node.Data, "..", "node.json")
		config, err := os.ReadFile(path)
		w.must(err)
		w.each(w.Stop, node)
		w.must(os.WriteFile(path, []byte(strings.Replace(string(config), "{", `{"disk_mb": 448,`, 1)), 0o600))
		w.each(w.Start, node)
		w.ready(node)
	}
	w.until("creates are refused", func() bool { return s.try(unique(), "read", "").Code == "disk_full" })

	readAll := func() (failed []string, last answer) {
		var (
			readers sync.WaitGroup
			mu      sync.Mutex
		)
		for i := range actors {
			readers.Go(func() {
				if a := s.admitted(fmt.Sprint(i), "read", ""); a.Status != http.StatusOK || a.Body != fmt.Sprint(textBytes) {
					mu.Lock()
					defer mu.Unlock()
					failed, last = append(failed, fmt.Sprint(i)), a
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		readers.Wait()
		return failed, last
	}
	if failed, last := readAll(); len(failed) > 0 {
		t.Logf("%d first reads failed: %d %s", len(failed), last.Status, last.Body)
	}
	time.Sleep(time.Minute) // they all fall asleep
	failed, last := readAll()
	if len(failed) == 0 {
		return
	}
	t.Errorf("after a quiet minute, %d of %d actors cannot be read: %d %s", len(failed), actors, last.Status, last.Body)
	if a := fetch("DELETE", s.url(failed[0]), ""); a.Status/100 != 2 {
		t.Errorf("a destroy fails: %d %s", a.Status, a.Body)
	}
	if a := fetch("POST", s.url(failed[len(failed)-1])+"/move", `{"home": "`+usWest+`"}`); a.Status/100 != 2 {
		t.Errorf("a move away fails: %d %s", a.Status, a.Body)
	}
	t.Logf("the homes refused a Save %d times", w.events("refused a Save for lack of disk space"))
}

func TestARepeatOfACallThatChangedNothingOnAFullDiskWritesNothingOnAnotherHost(t *testing.T) {
	w, languages := startWith(t, dev.Options{NodesPerDC: 1, Shards: 1, HostsPerDC: 1}), buildProbes(t)
	var stories []*story
	for i, l := range languages {
		s := &story{world: w, kind: l.name, dc: usEast, next: languages[1-i]}
		s.first = s.host(l, usEast)
		s.serves(s.first, usEast, "k")
		s.call("k", "get", "", "")
		stories = append(stories, s)
	}
	node := w.processes("node", usEast)
	w.limitDisks(node, 448)
	ballast := filepath.Join(node[0].Data, "store", "state", "ballast") // a file with no data in it takes the room
	w.must(errors.Join(os.WriteFile(ballast, nil, 0o600), os.Truncate(ballast, 200<<20)))
	cancel := func(s *story) answer { return s.ask("POST", "k/call/forget", `"tea"`, "once") }
	for _, s := range stories {
		w.until("writes are refused", func() bool {
			a := s.try("k", "add", "")
			return a.Code == "disk_full" && strings.Contains(a.Body, "only reads")
		})
		if a := cancel(s); a.Status != http.StatusOK {
			t.Fatalf("a call that changes nothing got %d %s", a.Status, a.Body)
		}
	}

	w.must(os.Remove(ballast))
	for _, s := range stories {
		w.until("writes are taken", func() bool { return s.try("k", "remind", `{"name": "tea", "ms": 3600000}`).Status == http.StatusOK })
		next := s.host(s.next, usEast)
		s.first.stop()
		s.serves(next, usEast, "k")
		s.expectFrom(next, cancel(s))
		s.call("k", "alarms", "", `"tea;"`)
	}
}
