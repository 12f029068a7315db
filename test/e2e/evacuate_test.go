package e2e

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// addUntilStopped calls some counters with no retries, and fails the test unless each answer is the next count.
// It also creates a new actor with each call. The counts are final once stop has returned.
func (w *world) addUntilStopped(dc string, counts []int) (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	var running sync.WaitGroup
	actors := w.processes("node", dc)[0].URL + "/v1/namespaces/default/actors/counter/"
	for i := range counts {
		key, durability := fmt.Sprint("busy-", i), []string{"local", "replicated"}[i%2]
		w.add(dc, key, 1)
		counts[i] = 1
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				counts[i]++
				a := fetch("POST", actors+key+"/call/add", "", "Berth-Durability", durability)
				created := fetch("POST", fmt.Sprint(actors, key, "-", counts[i], "/call/add"), "")
				if a.Status != http.StatusOK || a.Count != counts[i] || created.Status != http.StatusOK {
					w.Errorf("call %d of %s: %s, and a create: %s", counts[i], key, a.Body, created.Body)
					return
				}
			}
		})
	}
	stop = func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	return stop
}

// The datacenter is destroyed once it is empty, so whatever it still had would be lost.
func TestAnEvacuatedDatacenterIsNotMissed(t *testing.T) {
	w := startWith(t, dev.Options{NodesPerDC: 1, Standby: new(true)})
	w.wantRefusal("dc evacuate mars", `no datacenter "mars"`)
	w.host(usEast, dossier)
	w.file(usEast, "only-here")
	w.wantRefusal("dc evacuate us-east", "default/dossier would have nowhere to run")
	w.host(apNortheast, dossier)
	w.file(apNortheast, "elsewhere")

	counts := make([]int, 8)
	stop := w.addUntilStopped(usEast, counts)
	w.timed("evacuating", func() { w.run(0, "dc evacuate us-east") })
	w.untilReported(usWest, "us-east is evacuated")
	w.wantRefusal("actor move counter busy-0 us-east", "takes no actors")
	if a := w.do(http.StatusOK, euWest, "POST", "named/call/add?home=us-east", ""); a.Home != euWest {
		t.Errorf("a create that named the evacuated datacenter went to %s", a.Home)
	}

	w.run(0, "dc evacuate us-east --cancel")
	w.run(0, "actor move counter busy-0 us-east")
	if a := w.add(usEast, "after-cancel", 1); a.Home != usEast {
		t.Errorf("after the cancel, a create went to %s", a.Home)
	}
	w.run(0, "dc evacuate us-east")
	stop()

	w.must(w.Lose(w.ctx, usEast))
	w.run(0, "dc evacuate us-east")
	w.add(euWest, "after-cancel", 2)
	w.file(euWest, "only-here")
	for i, count := range counts {
		w.add(euWest, fmt.Sprint("busy-", i), count+1)
		w.add(euWest, fmt.Sprint("busy-", i, "-2"), 2)
	}
}
