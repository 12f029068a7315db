package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/actor"
	"berth.dev/berth/internal/ops/provision"
)

// Two of five datacenters are gone, and the other three lose power before anyone has declared that. Each then waits to rejoin.
func TestDatacentersAreDeclaredLostWhileAllSurvivorsRejoin(t *testing.T) {
	w := start(t, 3)
	board := actor.Spec[actor.NoState]{
		Name:        "board",
		OnStateLost: func(*actor.Context, *actor.NoState) error { return nil },
		Methods: actor.Methods[actor.NoState]{
			"ping": func(*actor.Context, *actor.NoState, []byte) ([]byte, error) { return nil, nil },
		},
	}
	w.host(euWest, board)
	w.host(usWest, board)
	_, err := w.call(w.client(usWest).Actor("default", "board", "near"), "ping", nil)
	w.must(err)
	before, err := w.call(w.client(euWest).Actor("default", "board", "k"), "ping", nil)
	w.must(err)
	kept := w.counters(usEast)

	gone := []string{euWest, apNortheast}
	for _, dc := range gone {
		w.must(w.Lose(w.ctx, dc))
	}
	survivors := slices.Concat(w.processes("node", usEast), w.processes("node", usWest), w.processes("node", euCentral))
	w.each(w.Kill, survivors...)
	w.each(w.Start, survivors...)
	for _, dc := range gone {
		w.until(dc+" is declared lost", func() bool {
			_, err := w.berth("", "dc", "declare-lost", dc, "--yes")
			return err == nil
		})
	}
	w.ready(survivors...)
	kept.add(euCentral)
	w.release()

	// us-east does not run boards, so it must find the orphan a home that does.
	var after answer
	w.until("the orphan answers", func() bool {
		after = fetch("POST", survivors[0].URL+"/v1/namespaces/default/actors/board/k/call/ping", "")
		return !after.Retryable
	})
	if after.Status != 200 || after.ID != before.ID || after.Home != usWest {
		t.Fatalf("the orphan %s answers %d as %s in %s: %s", before.ID, after.Status, after.ID, after.Home, after.Body)
	}
}

// When all of a datacenter's nodes start together the newest log wins, and the store cannot tell that the old disk's is not.
func TestANodeOfALostDatacenterStopsBesideItsReplacement(t *testing.T) {
	w := startUncopied(t, 3)
	nodes := w.processes("node", usEast)
	old := nodes[0]
	w.counters(usEast).add(usEast)
	w.each(w.Snapshot, old)
	w.each(w.Wipe, nodes...)
	w.until("it is declared lost", func() bool {
		_, err := w.berth("", "dc", "declare-lost", usEast, "--yes")
		return err == nil
	})
	w.each(w.Start, nodes...)
	w.ready(nodes...)
	w.release()
	c := w.counters(usEast)

	w.each(w.Kill, nodes...)
	w.each(w.Rollback, old)
	w.each(w.Start, nodes...)
	w.until("the old node stops, and says why", func() bool {
		log, _ := os.ReadFile(filepath.Join(w.options.Dir, "logs", old.Name+".log"))
		manifest, err := w.Manifest(w.ctx)
		w.must(err)
		now, _ := manifest.Find(old.Name)
		return now.State == provision.StateDown && strings.Contains(string(log), "was declared lost and replaced")
	})
	w.each(w.Wipe, old)
	w.each(w.Start, old)
	c.add(usEast)
}
