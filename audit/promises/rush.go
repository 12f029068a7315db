//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// rush destroys a datacenter, and has each of its actors asked for several things at once as its heir takes it over.
// An older backup is restored meanwhile, which must replace no copy.
func rush(r *run, d T) {
	const actors = 1500
	how := r.variant("with no other fault", "while the heirs' leaders die")
	if usesSQL(r.rec.Scenario) {
		r.more = r.stock
	}
	o := r.beginCopied()
	dc, left, file := o[0], o[1:], r.dir+"/rush.backup"
	key := func(i int) string { return fmt.Sprintf("%c/rush-%d", "aqh"[i%3], i) }
	write := func() {
		each(upTo(30), func(first int) {
			for i := first; i < actors; i += 30 {
				r.send(Attempt{Order: Order{Noise: i % 4 * 700}, Kind: "add", Class: "seed", Key: key(i), DC: dc})
			}
		})
	}
	write()
	r.command("B2", "backup", "take", file, "--dc", dc)
	write()
	k := r.entrust(dc, 10*sec)
	time.Sleep(2 * copyLag) // until then its writes may be lost
	r.awaitNoLag(catchUpTime, left[0])
	l := r.demolish(dc, never)
	r.phase(Phase{Name: "declared lost"}, 0, func() { r.declareCopied(l, left) })
	for i := range 3 * actors {
		r.busy.Go(func() {
			time.Sleep(T(i%actors)*d/actors + rand.N(150*ms))
			a := Attempt{Kind: pick([]string{"add", "add", "add", "get", "inspect", "move", "move", "reschedule", "destroy"}), Class: "hot", Key: key(i % actors), DC: pick(left)}
			if a.Keyed = a.Kind != "get" && a.Kind != "inspect"; a.Kind == "move" {
				a.To = pick(left)
			} else if a.Kind == "get" { // its caller may leave before the actor wakes
				a.Timeout = 20*ms + rand.N(200*ms)
			}
			r.send(a)
		})
	}
	r.busy.Go(func() { _, _ = r.cli("restore", "from", file, "--dc", left[0]) })
	if how == "with no other fault" {
		time.Sleep(d)
	} else {
		r.overlap(d, sec, func() (string, func()) { return r.upset(left[r.rng.IntN(len(left))]) })
	}
	r.reclaim(k, "Y4", left[0], l.At+recoveryTime+15*sec)
	r.replaceAll(dc)
}
