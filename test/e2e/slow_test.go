package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/node/status"
)

// How soon all this happens is for the simulator and workloads/slow-node.json to judge.
func TestSlowNodesAndHostsAreAvoided(t *testing.T) {
	w := start(t, 3)
	nodes, host := w.processes("node", usEast), w.processes("host", usEast)[0]
	victim := nodes[1]
	w.ready(nodes...)
	counters := w.counters(usEast)
	leads := func(s status.Status) bool {
		return slices.ContainsFunc(s.Shards, func(shard status.Shard) bool { return shard.Leader == victim.Name })
	}

	w.must(w.Slow(w.ctx, victim.Name, 200*time.Millisecond))
	w.until("the slow node leads nothing, and says why", func() bool {
		s := w.status(usEast)
		return !leads(s) && slices.ContainsFunc(s.Nodes, func(n status.Node) bool { return n.Name == victim.Name && n.State == status.Slow })
	})
	w.until("it sends callers elsewhere, and still serves them", func() bool {
		a := fetch("PUT", victim.URL+"/v1/namespaces/default/actors/counter/k", "")
		return a.Status == http.StatusOK && a.Header.Get("Berth-Node-Slow") != "" &&
			strings.Contains(fetch("GET", victim.URL+"/readyz", "").Body, "much slower") &&
			strings.Contains(fetch("GET", victim.URL+"/metrics", "").Body, "\nberth_slow 1\n")
	})
	counters.add(usEast)
	w.each(w.Resume, victim)

	w.must(w.Slow(w.ctx, host.Name, 200*time.Millisecond))
	w.until("the status shows the slow host", func() bool {
		return slices.ContainsFunc(w.status(usEast).Hosts, func(h status.Host) bool { return h.Name == host.Name && h.Slow })
	})
	keys := 0
	w.until("20 new actors in a row avoid it", func() bool {
		for range 20 {
			keys++
			if w.add(usEast, fmt.Sprint("new-", keys), 1).Header.Get("Berth-Host") == host.Name {
				return false
			}
		}
		return true
	})
	w.each(w.Resume, host)

	w.until("the node has its shards back", func() bool { return leads(w.status(usEast)) })
	counters.add(usEast)
}
