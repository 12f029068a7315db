//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// An Evacuation is a time in which a datacenter was closed. From Done on, if that is not 0, and until Opening, it must be empty.
type Evacuation struct {
	DC                      string
	From, Done, Opening, To T
}

func (r *Record) wasClosed(dc string, from, to T) bool {
	return slices.ContainsFunc(r.Evacuations, func(e *Evacuation) bool { return e.DC == dc && e.From < to && from-tooSlow < e.To })
}

func (r *run) close(dc string) *Evacuation {
	e := &Evacuation{DC: dc, From: now(), Opening: never, To: never}
	r.locked(func() { r.rec.Evacuations = append(r.rec.Evacuations, e) })
	return e
}

// reopen cancels an evacuation. The datacenter must then take actors again.
func (r *run) reopen(e *Evacuation) {
	e.Opening = now()
	r.command("V3", "dc", "evacuate", e.DC, "--cancel")
	if !within(patience, func() bool {
		return !slices.ContainsFunc(upTo(12), func(int) bool {
			return r.send(Attempt{Kind: "add", Class: "opened", Key: r.freshKey(), DC: e.DC}).Home != e.DC
		})
	}) {
		r.saw("V3", "%s takes no actors after its evacuation was cancelled", e.DC)
	}
	e.To = now()
}

// crowd starts the whole load, and gives its busiest datacenter many actors.
func (r *run) crowd() (dc string, k *keepsake) {
	dc = r.beginCopied()[0]
	r.shuttle(6)
	r.fatten(dc, 4)
	each(upTo(1500), func(i int) {
		r.send(Attempt{Order: Order{Noise: 2000}, Kind: "add", Class: "seed", Key: fmt.Sprint("q/seed-", i), DC: dc})
	})
	k = r.entrust(dc, 8*sec)
	time.Sleep(2 * sec)
	return dc, k
}

// retired takes the busiest datacenter out for good, and then destroys the one that took its actors. Their copies must by then be elsewhere.
func retired(r *run, _ T) {
	how := r.variant("with no fault", "while leaders die")
	dc, k := r.crowd()
	heir, done := r.nearest(dc), make(chan bool, 1)
	left, e := except(dc, heir), r.close(dc)
	r.phase(Phase{Name: dc + " retires", Owed: map[bool]string{true: "V4"}[how == "with no fault"], Off: []string{dc}}, 0, nil)
	each(nodesOf(dc), func(n string) { r.note("retire", n, never) })
	go func() { done <- r.reshape("V4", "dc", "retire", dc, "--yes") }()
	for how != "with no fault" && len(done) == 0 {
		_, upset := r.upset(except(dc)[r.rng.IntN(4)])
		upset()
	}
	if !<-done {
		return
	}
	e.Done, r.retired = now(), []string{dc}
	r.do("kill", hostsOf(dc)...)
	r.reclaim(k, "V4", left[0], now()+patience)
	r.sweep("evacuated", left)

	r.awaitNoLag(catchUpTime, left[0])
	r.lastWords(heir, left)
	l := r.demolish(heir, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	r.recovered(l, dc, left[0])
	r.phase(Phase{Name: "replaced"}, 10*sec, func() { r.replace([]string{heir}) })
}

// evacuated empties the busiest datacenter, and turns it off the moment that the command has returned. Every actor must then be served.
func evacuated(r *run, _ T) {
	how := r.variant("with no fault", "cancelled, and begun again", "amid faults")
	dc, k := r.crowd()
	var e *Evacuation
	r.amid(strings.HasSuffix(how, "faults"), "V2", func() {
		if strings.HasPrefix(how, "cancelled") {
			first, ended := r.close(dc), make(chan bool)
			go func() { _, _ = r.cli("dc", "evacuate", dc, "--yes"); close(ended) }()
			time.Sleep(r.between(sec, 3*sec))
			r.reopen(first)
			<-ended
		}
		if e = r.close(dc); r.reshape("V1", "dc", "evacuate", dc, "--yes") {
			e.Done = now()
		}
	})
	r.doWithout(dc, k)
	r.heal("it is back", "R3", func() { r.power("start", dc) })
	r.reopen(e)
}

// doWithout turns off a datacenter that should have no actor.
func (r *run) doWithout(dc string, k *keepsake) {
	r.phase(Phase{Name: "without " + dc, Owed: "C5", Grace: 6 * sec, Off: []string{dc}}, 8*sec, func() { r.power("kill", dc) })
	r.phase(Phase{Name: "every key is read without " + dc}, 0, nil)
	r.reclaim(k, "V1", except(dc)[0], now()+tooSlow)
	r.sweep("evacuated", except(dc))
}

// evacuations checks that nothing ran in an empty datacenter, and that every key was served while it was off.
func (v *verdict) evacuations() {
	for _, empty := range v.Evacuations {
		for _, e := range v.Execs {
			if e.DC == empty.DC && empty.Done != 0 && empty.Done < e.At && e.At < empty.Opening && v.during(e.At-sec, e.At, named(e.Host)) == nil {
				v.failAt("V1", 0, "a handler ran in a datacenter that had been evacuated: "+e.String())
			}
		}
	}
	for _, all := range groupBy(v.Attempts, func(a *Attempt) (string, bool) { return a.Key, a.Class == "evacuated" }) {
		if v.counts["keys read while an evacuated datacenter was off"]++; !served(all[len(all)-1]) {
			v.fail("V1", "an actor needs a datacenter that has been evacuated", all[len(all)-1])
		}
	}
}
