package sim

import (
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// evacuationSeeds is the bit of a seed in which an operator evacuates a datacenter amid the faults, and may cancel and repeat that.
// While a shard's last decision says that the datacenter is emptied, no actor of that shard has its home there.
// Once faults stop, the evacuation must end, and leave no copy there that another datacenter could hold.
// Each of its moves counts as one that may hang.
const evacuationSeeds = 1 << 61

const closedKey = "/closed"

// evacuation is the operator's view.
type evacuation struct {
	used         bool
	precopyBytes int         // in half of the seeds, every move of an actor that has state copies first
	dc           *datacenter // nil until it is first asked for
	since        time.Duration
	wanted       bool
	decided      map[wire.Shard]*wire.Closure
}

// troubleEvacuation begins one while faults strike.
func (w *world) troubleEvacuation() {
	e := &w.evacuation
	if !e.used {
		return
	}
	e.decided, w.residency.moves = map[wire.Shard]*wire.Closure{}, map[revised]bool{}
	w.after(w.upTo(w.plan.length/2), func() {
		e.dc, e.since, e.wanted = pick(w, w.datacenters...), w.now, true
		w.logf("the operator evacuates %s", e.dc.name)
		w.pollEvacuation()
		if w.oneIn(3) {
			w.whileTurmoil(4*time.Second, func() { e.wanted = !e.wanted })
		}
	})
}

// pollEvacuation asks any datacenter, about each shard that has yet to decide what is wanted.
func (w *world) pollEvacuation() {
	w.after(2*pollEvery, w.pollEvacuation)
	e := &w.evacuation
	for _, g := range pick(w, w.datacenters...).groups {
		record := g.data.binding(closedKey).GetClosure()
		if quorum.Set(record.GetClosed()).Has(e.dc.index) == e.wanted {
			continue
		}
		m := &wire.Evacuate{Open: 1 << e.dc.index, Version: record.GetVersion()}
		if e.wanted {
			m.Close, m.Open = m.Open, 0
		}
		n := pick(w, g.dc.nodes...)
		n.do(func() { n.transmit(wire.Frame{From: n.addr, To: wire.LeaderAddr(g.dc.index), Shard: g.shard, Body: m}) })
	}
}

// inspectEvacuation is given each decision when it first commits.
func (w *world) inspectEvacuation(g *group, b *wire.Binding) {
	e := &w.evacuation
	if e.dc == nil {
		return
	}
	if b.Closure.GetVersion() > e.decided[g.shard].GetVersion() {
		e.decided[g.shard] = b.Closure
	}
	if e.decided[g.shard].GetEmptied() == 0 {
		return
	}
	there := func(b *wire.Binding) bool {
		return b.Live() && b.Home == e.dc.index && !slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool {
			return b.HomeLife < dc.groups[g.shard].data.firstLife(b.Home)
		})
	}
	if there(b) {
		w.failf("not evacuated: {%v} is decided after %s was emptied", b, e.dc.name)
	}
	for _, k := range w.keys {
		if b.Closure != nil && k.shard == g.shard && there(w.latest[k.name]) {
			w.failf("not evacuated: %s is emptied, and is the home of {%v}", e.dc.name, w.latest[k.name])
		}
	}
}

// everClosed reports whether the operator has asked for a datacenter to be evacuated.
func (w *world) everClosed(dc wire.DC) bool {
	return w.evacuation.dc != nil && w.evacuation.dc.index == dc
}

// finishEvacuation comes once faults have stopped. It ends by cancelling, so that everything must then work from everywhere.
func (w *world) finishEvacuation(alive []*datacenter) {
	e := &w.evacuation
	if e.dc == nil || !e.used {
		return
	}
	others := len(slices.DeleteFunc(slices.Clone(alive), func(dc *datacenter) bool { return dc == e.dc || !w.residency.within.Allows(dc.index) }))
	if e.wanted = e.dc.loss == nil && others > 0; e.wanted {
		w.await(2*recoveryTime, "not evacuated", func() string {
			for _, g := range e.dc.groups {
				if e.decided[g.shard].GetEmptied() == 0 {
					return fmt.Sprintf("shard %d of %s has {%v}", g.shard, e.dc.name, e.decided[g.shard])
				}
				for _, held := range g.data.table(lead.Copies) {
					if others > 1 && g.data.copyRecord(held.key[1:]).HasState() {
						return e.dc.name + " keeps a copy of " + held.key[1:]
					}
				}
			}
			return ""
		})
		w.note("sim: a datacenter was evacuated")
	}
	e.wanted = false
	w.runFor(wire.MaxFrameAge) // for any request to close it that is on its way
	w.await(recoveryTime, "not cancelled", func() string {
		for _, dc := range alive {
			for _, g := range dc.groups {
				if g.data.binding(closedKey).GetClosure().GetClosed() != 0 || g.data.inFlight(closedKey) {
					return dc.name + " takes " + e.dc.name + " for closed"
				}
			}
		}
		return ""
	})
	w.history.Run.Evacuations = []check.List{{DCs: w.everyone() &^ e.dc.set(), From: e.since, Until: w.now}}
}
