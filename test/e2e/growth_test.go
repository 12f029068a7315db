package e2e

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/node/status"
	"berth.dev/berth/internal/ops/dev"
)

// TestAClusterGrowsWhileItServes takes one datacenter to three, and then takes the first one's vote. Nobody repeats a request.
func TestAClusterGrowsWhileItServes(t *testing.T) {
	w := startWith(t, dev.Options{Datacenters: 1, NodesPerDC: 1, Shards: 2, HostsPerDC: 1})
	if a := w.once(usEast, "POST", "shared/call/add", "", "Berth-Durability", "replicated"); a.Executed != "no" || !strings.Contains(a.Body, "only one datacenter") {
		t.Errorf("a replicated call got %s", a.Body)
	}
	var (
		callers sync.WaitGroup
		stop    atomic.Bool
		shared  atomic.Int64
	)
	defer callers.Wait()
	defer stop.Store(true)
	callFrom := func(dc string) {
		callers.Go(func() {
			for i := 0; !stop.Load(); i++ {
				key, least := fmt.Sprint(dc, i), int(shared.Load())+1
				old, fresh, ended := w.once(dc, "POST", "shared/call/add", ""), w.once(dc, "POST", key+"/call/add", ""), w.once(dc, "DELETE", key, "")
				if shared.Add(1); old.Count < least || fresh.Count != 1 || ended.Status != 200 {
					t.Errorf("from %s, a call got %s, a create %s, and a destroy %s", dc, old.Body, fresh.Body, ended.Body)
					return
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	callFrom(usEast)
	for _, dc := range []string{usWest, euWest} {
		w.run(0, "dc add --yes "+dc)
		w.do(201, usEast, "PUT", "in-"+dc, `{"home": "`+dc+`"}`)
		callFrom(dc)
	}
	w.run(0, "dc add --yes "+usWest)
	w.run(0, "dc voters us-west eu-west")
	stop.Store(true)
	callers.Wait()
	if _, _, notes := w.try("dc voters us-west"); !strings.Contains(notes, "name at least two") {
		t.Errorf("naming one voter: %s", notes)
	}
	w.until("the status has no problem", func() bool { return len(w.status(euWest).Problems) == 0 })

	// The cluster remembers all that, and no longer needs its first datacenter.
	w.must(w.cluster.Stop())
	w.up()
	last := w.do(200, euWest, "POST", "shared/call/add", "", "Berth-Durability", "replicated")
	if last.Count != int(shared.Load())+1 || slices.ContainsFunc(w.status(usEast).Datacenters, func(d status.Datacenter) bool { return d.Voter == (d.Name == usEast) }) {
		t.Fatalf("after %d calls the count is %d, and the datacenters are %+v", shared.Load()+1, last.Count, w.status(usEast).Datacenters)
	}
	w.must(w.Lose(w.ctx, usEast))
	w.add(usWest, "afterwards", 1)
	w.until("the first datacenter is declared lost", func() bool {
		code, _, _ := w.try("dc declare-lost --yes " + usEast)
		return code == 0
	})
	w.add(usWest, "shared", last.Count+1)
}
