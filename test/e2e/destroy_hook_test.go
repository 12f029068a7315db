package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/actor"
)

// "A destroy is proposed only after the actor's hook for it has run". The nodes of a datacenter all restart, while its
// host runs on, and callers repeat their destroys until those are acknowledged.
func TestDestroysAfterAPowerCutRunTheirHooks(t *testing.T) {
	soak(t)
	const actors = 48
	var ran sync.Map
	w := start(t, 3)
	s := &story{world: w, kind: "tidy", dc: usEast}
	w.host(usEast, actor.Spec[int]{
		Name:      s.kind,
		Methods:   actor.Methods[int]{"add": func(_ *actor.Context, n *int, _ []byte) ([]byte, error) { *n++; return nil, nil }},
		OnDestroy: func(c *actor.Context, _ *int) error { ran.Store(c.Key(), true); return nil },
	})
	ids := make([]string, 2*actors)
	for i := range ids {
		w.until("an actor is made", func() bool {
			a := s.try(fmt.Sprint(i), "add", "")
			ids[i] = a.ID
			return a.Status/100 == 2
		})
	}
	destroy := func(from, to int) (skipped int) {
		var all sync.WaitGroup
		for i := from; i < to; i++ {
			all.Go(func() {
				if a := s.ask("DELETE", fmt.Sprint(i), "", unique(), "Berth-Actor-Id", ids[i]); a.Status != http.StatusOK {
					t.Errorf("the destroy of %d got %d %s", i, a.Status, a.Body)
				}
			})
		}
		all.Wait()
		for i := from; i < to; i++ {
			if _, ok := ran.Load(fmt.Sprint(i)); !ok {
				skipped++
			}
		}
		return skipped
	}
	if skipped := destroy(0, actors); skipped > 0 {
		t.Fatalf("with no fault, %d hooks were skipped", skipped)
	}

	time.Sleep(time.Second)
	nodes := w.processes("node", usEast)
	w.each(w.Kill, nodes...)
	w.each(w.Start, nodes...)
	if skipped := destroy(actors, 2*actors); skipped > 0 {
		t.Errorf("%d of %d destroys were acknowledged without their hook, although the host never stopped", skipped, actors)
	}
}
