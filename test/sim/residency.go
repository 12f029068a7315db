package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// residencySeeds, with standbySeeds, is the bit of a seed whose namespace has a list of datacenters: from its start, or from
// some moment amid the faults, of which nodes hear late. An operator polls the leaders as `berth namespace set` does.
// From when that would have succeeded, and for as long as the list stays:
//
//   - No datacenter outside the list has any state on its disks, unless they have gone back to a time before that.
//   - No actor is given a home outside it.
//   - No frame with state goes to a node outside it, even to be passed on.
//
// Once faults stop, the list must be met. P5 takes the list into account, and each move into it counts as one that may hang.
const residencySeeds = 1 << 60

// residency is the operator's view of the list.
type residency struct {
	used      bool
	within    wire.Within
	version   uint64
	ever      []wire.Within
	lists     []check.List // the same, for the checker
	changedAt time.Duration
	met       bool // twice in a row
	metOnce   bool
	moves     map[revised]bool // that the history has been told of
}

func (w *world) planResidency() {
	w.residency.used, w.residency.moves = true, map[revised]bool{}
	if w.oneIn(2) {
		w.setResidency(w.drawList(), 0)
		w.residency.met = true
	}
}

func (w *world) drawList() (within wire.Within) {
	for _, dc := range w.Perm(w.plan.datacenters)[:2+w.IntN(w.plan.datacenters-2)] {
		within |= 1 << dc
	}
	return within
}

func (w *world) setResidency(within wire.Within, spread time.Duration) {
	r := &w.residency
	r.within, r.ever, r.changedAt, r.met, r.metOnce = within, append(r.ever, within), w.now, false, false
	r.version = uint64(len(w.standbySetting.changes) + 1)
	w.logf("the namespace's datacenters are now %b", within)
	now := w.standbyNow()
	w.publish(&wire.Namespace{Name: namespace, Standby: wire.ChooseStandby(now.On), StandbyVersion: now.Version}, spread)
	heard := w.standbySetting.changes[len(w.standbySetting.changes)-1].heardByAll()
	for i := range r.lists {
		r.lists[i].Until = min(r.lists[i].Until, heard)
	}
	r.lists = append(r.lists, check.List{DCs: check.DCs(within), From: w.now, Until: check.Forever})
}

// troubleResidency changes the list while faults strike.
func (w *world) troubleResidency() {
	if !w.residency.used {
		return
	}
	if !w.residency.met {
		w.after(w.upTo(w.plan.length/2), func() { w.setResidency(w.drawList(), w.spread(10*time.Second)) })
	}
	if w.oneIn(4) {
		w.whileTurmoil(15*time.Second, func() { w.setResidency(w.drawList(), w.spread(3*time.Second)) })
	}
	w.pollResidency()
}

func (w *world) pollResidency() {
	w.after(2*pollEvery, w.pollResidency)
	r := &w.residency
	if r.met || r.within == 0 {
		return
	}
	met := w.unmetResidency() == ""
	if r.met, r.metOnce = met && r.metOnce, met; r.met {
		w.logf("the list of datacenters is met")
		w.note("sim: a changed list of datacenters was met")
		for _, dc := range w.datacenters {
			for _, g := range dc.groups {
				g.inspectResidency()
			}
		}
	}
}

// unmetResidency names a shard whose leader does not report the list as met.
func (w *world) unmetResidency() string {
	sum := w.standbySetting.changes[len(w.standbySetting.changes)-1].settings.ListsSum()
	for _, dc := range w.datacenters {
		if dc.loss != nil && dc.loss.declared == len(dc.groups) {
			continue
		}
		for shard := range dc.groups {
			var latest *leader
			for _, n := range dc.nodes {
				if l := n.leaders[shard]; n.state != dead && l.core != nil && (latest == nil || l.core.Term() > latest.core.Term()) {
					latest = l
				}
			}
			if latest == nil {
				return dc.name + " has a shard with no leader"
			}
			if report := latest.core.Residency(); report.GetSum() != sum || len(report.Unmet) > 0 {
				return dc.name + " reports {" + report.String() + "}"
			}
		}
	}
	return ""
}

// wentBack reports whether a datacenter may have disks from before the list was met, with all that they had then.
func (w *world) wentBack(dc *datacenter) bool {
	return w.residency.changedAt > 0 && slices.ContainsFunc(dc.groups, func(g *group) bool { return w.replicated.lostAt[g] > 0 })
}

// inspectResidency follows each commit.
func (g *group) inspectResidency() {
	w := g.w
	if r := &w.residency; !r.met || r.within.Allows(g.dc.index) || w.wentBack(g.dc) || r.changedAt > 0 && g.dc.losses != nil {
		return
	}
	if entries := g.data.table(lead.States); len(entries) > 0 {
		w.failf("outside the list: %s has %q", g.dc.name, entries[0].key)
	}
	for _, e := range g.data.table(lead.Copies) {
		if len(g.data.copyRecord(e.key[1:]).Inlined) > 0 {
			w.failf("outside the list: %s has entries in %q", g.dc.name, e.key)
		}
	}
}

// inspectHome is given each decision when it first commits.
func (w *world) inspectHome(b *wire.Binding) {
	if r := &w.residency; r.met && b.Live() && !r.within.Allows(b.Home) && !w.wentBack(w.datacenters[b.Home]) {
		w.failf("outside the list: {%v} is decided", b)
	}
}

// inspectWay is given each frame that goes from one node to another. A move or a recovery that began under an earlier list may
// go on for a moment.
func (w *world) inspectWay(f wire.Frame, next wire.Addr) {
	r := &w.residency
	if !r.met || r.within.Allows(next.DC()) || !hasState(f.Body) || next.DC() == f.From.DC() && w.wentBack(w.datacenters[next.DC()]) {
		return
	}
	if next.DC() == f.To.DC() && w.wentBack(w.datacenters[next.DC()]) || r.changedAt > 0 && f.Within() != r.within && f.Within().Allows(next.DC()) && f.Hops > 0 {
		return
	}
	w.failf("outside the list: a %T from %v to %v goes to %v", f.Body, f.From, f.To, next)
}

func hasState(body wire.Message) bool {
	switch m := body.(type) {
	case *wire.Copy:
		return true
	case *wire.Deltas:
		return slices.ContainsFunc(m.Deltas, func(d *wire.Delta) bool { return len(d.Entries) > 0 })
	case *wire.FoundCopy:
		return slices.ContainsFunc(m.Found, func(found *wire.Found) bool { return len(found.Entries)+len(found.Record.GetInlined()) > 0 })
	case *wire.FetchedCopy:
		return len(m.Entries) > 0
	}
	return false
}

// inside returns a datacenter if it is in the list, and otherwise the first that is, and is not lost.
func (w *world) inside(dc *datacenter) *datacenter {
	for _, other := range w.datacenters {
		if within := w.residency.within; (!within.Allows(dc.index) || w.everClosed(dc.index)) && within.Allows(other.index) && other.loss == nil && !w.everClosed(other.index) {
			return other
		}
	}
	return dc
}

// everOutside reports whether some list so far, or an evacuation, has left a datacenter out.
func (w *world) everOutside(dc wire.DC) bool {
	return w.everClosed(dc) || slices.ContainsFunc(w.residency.ever, func(within wire.Within) bool { return !within.Allows(dc) })
}

// everInstead reports whether some list so far, or an evacuation, has left one datacenter out, and had another.
func (w *world) everInstead(outside, inside wire.DC) bool {
	return w.everClosed(outside) || slices.ContainsFunc(w.residency.ever, func(within wire.Within) bool { return !within.Allows(outside) && within.Allows(inside) })
}

// noteMoveIn puts in the history a move that the operator has asked for by changing the list, or that follows the callers.
func (g *group) noteMoveIn(f wire.Frame) {
	w := g.w
	m, isCopy := f.Body.(*wire.Copy)
	if !isCopy || !w.everInstead(g.dc.index, f.To.DC()) && !w.mayDrawActors(f.To.DC()) || w.residency.moves[revised{id: m.Binding.Id, generation: m.Generation}] {
		return
	}
	w.residency.moves[revised{id: m.Binding.Id, generation: m.Generation}] = true
	for _, k := range w.keys {
		if k.name == m.Binding.Key {
			op := w.newOperation(g.dc, k, wire.Op_MOVE)
			op.To, op.Pin, op.Sent, op.Answered = check.DC(f.To.DC()), check.IDOf(m.Binding.Id), w.now, w.now
			op.Code, op.Flags = check.Unavailable, check.Maybe|check.Background
			w.history.Add(op.Op)
		}
	}
}

// listSuits reports whether a bare majority must do all that it must without a list. That takes one of the list's datacenters,
// or for a replicated kind two, and no actor that is still being moved in.
func (w *world) listSuits(quorum []*datacenter) bool {
	r := &w.residency
	inside := len(slices.DeleteFunc(slices.Clone(quorum), func(dc *datacenter) bool { return !r.within.Allows(dc.index) }))
	return !r.used || r.met && (inside > 1 || inside == 1 && !w.plan.standby.kindsWait)
}

// widenResidency comes once faults have stopped. If too few of the list's datacenters are left, the operator first adds others.
func (w *world) widenResidency(alive []*datacenter) {
	r := &w.residency
	if !r.used {
		return
	}
	var left wire.Within
	for _, dc := range alive {
		if r.within.Allows(dc.index) {
			left |= 1 << dc.index
		}
	}
	if left.Len() < 2 || r.within == 0 {
		w.setResidency(left|1<<alive[0].index|1<<alive[1].index, 0)
	}
}

// requireResidency allows only a copy that has been set aside to keep the list from being met.
func (w *world) requireResidency(alive []*datacenter) {
	if !w.residency.used {
		return
	}
	w.await(2*recoveryTime, "list not met", func() string {
		for _, dc := range alive {
			for _, g := range dc.groups {
				for _, e := range g.data.table(lead.Copies) {
					if !w.residency.within.Allows(dc.index) && len(g.data.copyRecord(e.key[1:]).SetAside) > 0 {
						return ""
					}
				}
			}
		}
		return w.unmetResidency()
	})
}
