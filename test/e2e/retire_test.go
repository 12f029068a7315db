package e2e

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/dev"
)

// The first datacenter is retired while others call its actors, and nobody repeats a request. A lost one is then replaced under a new name.
func TestDatacentersAreRetired(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 4, NodesPerDC: 1, Shards: 2, HostsPerDC: 1})
	w.cancelRetirement(usEast, euCentral)
	const keys = 8
	var (
		callers sync.WaitGroup
		stop    atomic.Bool
	)
	defer callers.Wait()
	defer stop.Store(true)
	for i := range keys {
		key := fmt.Sprint("k", i)
		w.add(usEast, key, 1)
		callers.Go(func() {
			for count := 2; !stop.Load(); count++ {
				if a := w.once(euWest, "POST", key+"/call/add", "", "Berth-Durability", "replicated"); a.Count != count {
					t.Errorf("call %d to %s got %s", count, key, a.Body)
					return
				}
			}
		})
	}
	for range 2 {
		w.run(0, "dc retire --yes "+usEast)
	}
	w.until("the status has no problem", func() bool { return len(w.status(euWest).Problems) == 0 })
	stop.Store(true)
	callers.Wait()
	if s := w.status(euWest); len(s.Datacenters) != 3 || !slices.Equal(s.Retired, []string{usEast}) || w.processes("node", usEast) != nil {
		t.Fatalf("the datacenters are %+v", s.Datacenters)
	}
	w.do(400, euWest, "POST", "k0/move", `{"home": "us-east"}`)
	w.wantRefusal("dc voters us-east us-west", "retired")

	w.do(200, usWest, "POST", "west/call/add", "", "Berth-Durability", "replicated")
	w.must(w.Lose(w.ctx, usWest))
	w.declareLost(usWest)
	w.run(0, "dc add --yes "+apNortheast)
	w.run(0, "dc retire --yes "+usWest)
	w.wantRefusal("dc add --yes "+usWest, "retired")
	w.add(apNortheast, "west", 2)
	w.run(0, "restore release "+usWest)

	w.must(w.cluster.Stop())
	w.up()
	w.add(euCentral, "west", 3)
	w.until("the status has no problem", func() bool { return len(w.status(euWest).Problems) == 0 })
	if s := w.status(euWest); !s.Named(apNortheast).Voter {
		t.Fatalf("the datacenters are %+v", s.Datacenters)
	}
}

// cancelRetirement calls one off while its command runs. A cut keeps that waiting.
func (w *world) cancelRetirement(dc, cutOff string) {
	w.isolate(cutOff)
	var retiring sync.WaitGroup
	retiring.Go(func() { w.wantRefusal("dc retire --yes "+dc, "has been cancelled") })
	w.untilReported(dc, "It waits for "+cutOff)
	defer time.AfterFunc(patience, func() { _ = w.Heal(w.ctx) }).Stop() // or two commands that undo each other would never end
	w.run(0, "dc evacuate --cancel "+dc)
	w.must(w.Heal(w.ctx))
	retiring.Wait()
	w.until("the status has no problem", func() bool { return len(w.status(euWest).Problems) == 0 })
}
