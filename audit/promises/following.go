//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// follows says whether a key is of the kind that follows its callers, after 5 s.
func follows(key string) bool { return strings.HasPrefix(key, "m/") }

// following has a crowd go round the datacenters, while the actors that it calls are left to follow it. Others are called evenly from two.
func following(r *run, d T) {
	const actors, stay = 8, 13 * sec
	how := r.variant("no faults", "chaos", "hosts pause")
	call := func(key, dc string) {
		r.repeat(Attempt{Order: Order{Name: "alarm", In: rand.N(7 * sec)}, Kind: pick([]string{"add", "add", "add", "get", "set"}), Class: "crowd", Key: key, DC: dc, Node: viaSDK(0.3)})
	}
	var start T
	r.more = func() {
		start = now()
		r.every(10*actors, func() { call(fmt.Sprint("m/crowded-", rand.N(actors)), dcs[int((now()-start)/stay)%len(dcs)]) })
		r.insist("R8", patience, Attempt{Kind: "add", Class: "setup", Key: "m/split", DC: dcs[0]})
		r.every(20, func() { call("m/split", dcs[rand.N(2)]) })
	}
	switch how {
	case "chaos":
		chaos(r, d, 2*sec, 5, 11) // no datacenter falls silent, since nothing moves then
		return
	case "hosts pause":
		pauses(r, d)
		return
	}
	r.begin(0)
	r.phase(Phase{Name: "the crowd goes round", Owed: "R8"}, d, nil)
	ran := groupBy(r.execs(), func(e *Exec) (string, bool) { return e.Key + " in " + e.DC, follows(e.Key) })
	for i := range actors {
		if key := fmt.Sprint("m/crowded-", i); ran[key+" in "+dcs[1]] == nil || ran[key+" in "+dcs[2]] == nil {
			r.saw("V7", "%s did not follow its callers to %s and %s", key, dcs[1], dcs[2])
		}
	}
	if moved := ran["m/split in "+dcs[1]]; moved != nil {
		r.saw("V7", "an actor moved, though its callers were split evenly: %v", moved[0])
	}
	r.locked(func() {
		for _, a := range r.rec.Attempts {
			if a.Class == "crowd" && !a.ok() && a.Code != "(no answer)" { // some callers hang up
				r.rec.Seen["V7"] = append(r.rec.Seen["V7"], "a call failed with no fault: "+a.String())
			}
		}
	})
}
