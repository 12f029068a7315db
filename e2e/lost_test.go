package e2e

import (
	"slices"
	"testing"

	"berth.dev/berth/actor"
)

// Two of five datacenters are gone, and the other three lose power before anyone has declared that. Each then waits to rejoin.
func TestDatacentersAreDeclaredLostWhileAllSurvivorsRejoin(t *testing.T) {
	w := start(t, 1)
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
