//go:build linux

package main

import (
	"slices"
	"strings"
	"time"
)

// toldEarlyBy is how far before the date of its disks an actor may be told that its state is complete: half a second, and one for a replica's lag.
const toldEarlyBy = 1500 * ms

// past puts every disk of a datacenter back by d, in which actors were destroyed and moved. It must refuse its calls for as long as it cannot ask every other datacenter.
// The scenarios of this name differ in the number of nodes.
func past(r *run, d T) {
	how := r.variant("in a cut", "beside a cut", "beside a datacenter that is lost")
	o := r.begin(1)
	dc, n, doomed := o[0], nodesOf(o[0]), r.doomed(o[0])
	r.phase(Phase{Name: "snapshots of " + dc}, 0, nil)
	date := now()
	r.together(n...)
	r.do("resume", n...)
	r.doom(doomed, slices.Concat(n, n), o[2])
	time.Sleep(d)
	var end func()
	switch how {
	case "in a cut":
		end = r.cut(o[:1], nil, false)
	case "beside a cut":
		end = r.cut(o[1:2], nil, false)
	default:
		r.emigrate(o[1], o[2])
		r.destroyAll(o[1:2])
		end = func() { r.declare(o[1:2], o[2:]) }
	}
	r.phase(Phase{Name: "old disks, " + how, Waits: dc, Grace: 4 * sec}, 0, func() {
		r.lost(dc)
		r.do("kill", n...)
		r.do("rollback", n...)
		r.do("start", n...)
	})
	r.haunt(doomed, 12)
	if !slices.ContainsFunc(r.problems(dc), func(p string) bool { return strings.HasPrefix(p, "error "+dc) && strings.Contains(p, "wait") }) {
		r.saw("R5", "the status does not say why the shards wait: %q", r.problems(dc))
	}
	r.phase(Phase{Name: "all have answered, or were declared lost"}, 0, end)
	if nodesPerDC > 3 { // a node may have the copies of former replicas, so every reported loss holds its actors
		r.findHeld(dc, dc)
		time.Sleep(3 * sec)
		r.rec.Held = [2]T{r.rec.Lost[dc], now()}
		r.command("B6", "restore", "release", dc, "--dc", o[2])
	}
	r.servesIn10s(Phase{Name: "it has rejoined", Owed: "R4", Off: o[1:2]}, dc, 3*sec, nil)
	for _, e := range r.execs() {
		if e.What == "told" && strings.Contains(e.Key, "/own-"+dc) && (e.Due < date-toldEarlyBy || e.At < r.rec.Held[1]) {
			r.saw("D5", "the disks are of %.3f, and an actor was told too early a time, or before its release: %v", date.Seconds(), e)
		}
	}
	if r.rec.Declared {
		r.release(o[2], o[1])
		r.replaceAll(o[1])
	}
}

// servesIn10s makes a change after which each of a datacenter's own actors must take a write within 10 s. The phase lasts for d more.
func (r *run) servesIn10s(p Phase, dc string, d T, change func()) {
	p.Grace = 10 * sec
	r.phase(p, 0, change)
	by := now() + p.Grace
	each(upTo(ownKeys), func(i int) {
		if a := r.insist(p.Owed, p.Grace, Attempt{Kind: "add", Class: "recovered", Key: ownKey(dc, i), DC: dc, Timeout: 2 * sec}); a.ok() && a.Done > by {
			r.saw(p.Owed, "%s: the first write took over 10 s: %v", p.Name, a)
		}
	})
	time.Sleep(by + d - now())
}

// emigrate sets alarms, and starts moves at such times that some are only just decided when it returns. Only the sweep calls those actors again.
func (r *run) emigrate(from, to string) {
	var keys []string
	each(upTo(70), func(int) {
		a := r.send(Attempt{Order: Order{Name: "emigrant", In: 8 * sec}, Kind: "set", Class: "alarm", Key: r.freshKey(), DC: from})
		r.locked(func() { keys = append(keys, a.Key) })
	})
	for _, key := range keys {
		r.busy.Go(func() { r.send(Attempt{Kind: "move", Class: "alarm", Key: key, DC: from, To: to}) })
		time.Sleep(15 * ms)
	}
}

// secondOfFour restarts a second node of four in a cut, for longer than the lease. The fourth renews that of the voter that runs on, so nothing waits.
func secondOfFour(r *run, d T) {
	o := r.begin(1)
	n := r.nodesAtRandom(o[0])
	r.phase(Phase{Name: n[0] + " is dead", Owed: "R1", Grace: 7 * sec}, 10*sec, func() { r.do("kill", n[0]) })
	var uncut func()
	r.phase(Phase{Name: "cut " + o[0], Minority: o[:1]}, 3*sec, func() { uncut = r.cut(o[:1], nil, false) })
	r.servesIn10s(Phase{Name: n[1] + " has restarted", Owed: "R2", Minority: o[:1]}, o[0], d, func() {
		r.do("kill", n[1])
		time.Sleep(5 * sec)
		r.do("start", n[1])
	})
	r.heal("cut", "C6", func() { r.do("start", n[0]); uncut() })
}
