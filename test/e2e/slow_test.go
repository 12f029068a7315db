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
		return !leads(s) && slices.ContainsFunc(s.Nodes, func(n status.Node) bool { return n.Name == victim.Name && n.State == status.Slow && n.Speed < 0.5 })
	})
	w.until("it sends callers elsewhere, and still serves them", func() bool {
		a := fetch("PUT", victim.URL+"/v1/namespaces/default/actors/counter/k", "")
		return a.Status == http.StatusOK && a.Header.Get("Berth-Node-Slow") != "" &&
			strings.Contains(fetch("GET", victim.URL+"/readyz", "").Body, "much slower") &&
			strings.Contains(fetch("GET", victim.URL+"/metrics", "").Body, "\nberth_slow 1\n") &&
			strings.Contains(fetch("GET", victim.URL+"/metrics", "").Body, "\nberth_speed 0.")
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

// Each of three nodes holds every shard, so one busy actor adds to the cost of all. Two of them can only have heard of it.
func TestTrafficAddsToEveryReplicasCost(t *testing.T) {
	w := start(t, 3)
	w.ready(w.processes("node", usEast)...)
	count := 0
	w.until("every node costs more than its idle shards would", func() bool {
		for range 50 {
			count++
			w.add(usEast, "busy", count)
		}
		s := w.status(usEast)
		return !slices.ContainsFunc(s.Nodes, func(n status.Node) bool {
			idle := 0.2 * float64(n.Replicas)
			for _, shard := range s.Shards {
				if shard.Replicas[0] == n.Name {
					idle++
				}
			}
			return n.DC == usEast && n.Cost < idle+0.015
		})
	})
}
