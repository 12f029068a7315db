//go:build linux

package main

import (
	"fmt"
	"strings"
	"time"
)

// throttle gives nodes bad machines, which outlast their restarts, and returns what undoes that.
func (r *run) throttle(how map[string]any, nodes ...string) (undo func()) {
	var faults []*Fault
	for _, n := range nodes {
		faults = append(faults, r.note("throttle", n+" "+fmt.Sprint(how), never))
		must(r.post(map[string]any{"do": "throttle", "name": n, "throttle": how}))
	}
	return func() {
		for i, n := range nodes {
			must(r.order("throttle", n))
			r.locked(func() { faults[i].To = now() })
		}
	}
}

// throttled runs the whole load on bad machines, so that leaders are handed over and copies queue. That may cost time, but no answer or write.
func throttled(r *run, d T) {
	how := r.variant("one node in each datacenter", "one node in each, amid other faults", "a home's standby, and the home is then destroyed", "a home, which is then destroyed",
		"a home that cannot keep up for a minute, and is then destroyed")
	o := r.beginCopied()
	r.shuttle(6)
	machines := []map[string]any{{"cores": 0.1}, {"freeze": 60 * ms, "frozen_share": 0.5}, {"freeze": 250 * ms, "frozen_share": 0.3}}
	if strings.HasPrefix(how, "one") {
		r.snapshots()
		r.phase(Phase{Name: "throttled: " + how}, 0, nil)
		var undos []func()
		for i, dc := range o {
			undos = append(undos, r.throttle(machines[i%len(machines)], nodeName(dc, 1+r.rng.IntN(nodesPerDC))))
		}
		if strings.HasSuffix(how, "faults") {
			r.disturb(d, 2*sec, 0, 13)
		} else {
			time.Sleep(d)
		}
		r.heal("throttles", "R8", func() { each(undos, func(undo func()) { undo() }) })
		return
	}
	dc, left, slow, cores := o[0], o[1:], o[0], 0.1
	if strings.Contains(how, "standby") {
		slow, cores = r.nearest(dc), 0.04 // it has less to do
	}
	if strings.Contains(how, "minute") { // its leaders change all the time, and calls queue
		cores, d = 0.05, 2*time.Minute
	}
	k := r.entrust(dc, d/2+10*sec)
	r.fatten(dc, 4)
	r.phase(Phase{Name: "throttled: all of " + slow}, 0, nil)
	undo := r.throttle(map[string]any{"cores": cores}, nodesOf(slow)...)
	time.Sleep(d / 2)
	r.lastWords(dc, left)
	l := r.demolish(dc, never)
	undo()
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.reclaim(k, "Y4", left[0], r.recovered(l, dc, left[1]))
	r.replaceAll(dc)
}
