package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// followSeeds are the bits of a seed whose counters follow their callers, who are mostly in one datacenter and sometimes change it.
// Each such move is in the history as an operation, so every promise is checked through it.
const followSeeds = 1<<22 | 1<<21 | 1<<18 | 1<<16 | 1<<13 | 1<<12

// crowd is where the callers are.
type crowd struct {
	used bool
	at   []wire.DC // everywhere that they have been, the present last
}

func (w *world) planFollowing() {
	p := &w.plan
	w.crowd.used, w.residency.moves = true, map[revised]bool{}
	p.length, p.keys, p.opGap, p.faultGap, p.quickHandlers = 35*time.Second, min(p.keys, 2), 60*time.Millisecond, 3*p.faultGap, true
	p.ops = append(slices.Repeat([]wire.Op{wire.Op_CALL}, 1000), p.ops...) // a destroy or a move starts the wait again
	p.oneHome = false
}

func (w *world) followsAfter() uint32 {
	if !w.crowd.used {
		return 0
	}
	return uint32(wire.MinFollow / time.Second)
}

// moveCrowd has the callers change their datacenter now and then.
func (w *world) moveCrowd() {
	if w.crowd.used && w.turmoil {
		w.crowd.at = append(w.crowd.at, pick(w, w.datacenters...).index)
		w.after(6*time.Second+w.upTo(10*time.Second), w.moveCrowd)
	}
}

// withCrowd returns where an operation comes from that would otherwise come from dc.
func (w *world) withCrowd(dc *datacenter) *datacenter {
	if len(w.crowd.at) == 0 || w.oneIn(16) {
		return dc
	}
	return w.datacenters[w.crowd.at[len(w.crowd.at)-1]]
}

// mayDrawActors reports whether most calls may have come from a datacenter. Sockets, and the checks after the faults, do not keep to the crowd.
func (w *world) mayDrawActors(dc wire.DC) bool {
	return w.crowd.used && (slices.Contains(w.crowd.at, dc) || w.plan.sockets || !w.turmoil)
}

// inspectFollowing is given each decision when it first commits. A move that no caller asked for, and that is no adoption, has followed.
func (w *world) inspectFollowing(v version, b *wire.Binding) {
	v.number--
	before := w.decided[v]
	if !w.crowd.used || !before.Live() || !b.Live() || b.Home == before.Home || b.Pinned || b.Adoption != nil || b.Token == 0 {
		return
	}
	if w.everInstead(before.Home, b.Home) { // a list or an evacuation may have moved it
		return
	}
	if before.Pinned || !w.mayDrawActors(b.Home) {
		w.failf("needless move: {%v} follows {%v}, and the callers have been in %v", b, before, w.crowd.at)
	}
	w.note("sim: an actor followed its callers")
	if b.Returns > 0 {
		w.note("sim: an actor followed its callers back")
	}
}
