package standby

import (
	"slices"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// Sending a large actor whole after its move takes long enough to fail every call that waits for a copy, and to lose other writes.
// But its former home has kept the very state that arrived. So its Saves go there as deltas: for good if that is the standby, and
// otherwise by a detour, until the standby has the state too.
// If the former home says that it lacks the state, that goes whole, as after any mismatch.

// maxArrivals bounds a list that each waiter searches.
const maxArrivals = 1024

// Arrived follows the numbering of a large state that a move has brought here.
func (g *Senders) Arrived(b *wire.Binding, from wire.DC) {
	s := g.of(b.Key)
	a := s.main.actors[b.Key]
	switch {
	case a == nil || !s.permitted(from):
	case s.main.addressed && s.main.to == from:
		a.whole = false
	default:
		s.useEarlierCopy(a, from)
	}
}

// useEvacuatedCopy does the same for a large state that is on its way to the successor of a standby that is being evacuated.
// That one keeps its copy until then.
func (s *sender) useEvacuatedCopy(key string) bool {
	closure := s.dir.Closure
	if !closure.Any() {
		return false
	}
	a := s.main.actors[key]
	if a == nil || !a.whole || !a.large || a.namespace.mark.beat != 0 {
		return false
	}
	formers := s.permittedBut(func(dc wire.DC) bool { return s.allowed(dc) || closure.Emptied(dc) || s.waits.failed&(1<<dc) != 0 })
	return formers != 0 && s.useEarlierCopy(a, s.nearest(formers))
}

// useEarlierCopy reports false if the detour to there is full.
func (s *sender) useEarlierCopy(a *queued, at wire.DC) bool {
	d := s.openDetour(at)
	if len(d.arrivals) == maxArrivals {
		return false
	}
	d.check(a.binding, a.namespace, s.now()).keepUntil = s.t.Now + detourLife
	d.arrivals = append(d.arrivals, a.binding.Key)
	return true
}

// earlierCopyOf returns the detour that leads to an arrival's earlier copy, or nil.
func (s *sender) earlierCopyOf(key string) *outbound {
	return s.detourThat(func(d *outbound) bool { return slices.Contains(d.arrivals, key) })
}

// unsentArrival reports whether the standby has yet to get an actor that has arrived, and if so keeps it in the detour's queue.
func (s *sender) unsentArrival(d *outbound, key string) bool {
	a, detoured := s.main.actors[key], d.actors[key]
	if a == nil || a.acked.Revision != nil && !a.whole || detoured == nil {
		return false
	}
	detoured.keepUntil = s.t.Now + detourLife
	return true
}

// rebase gives the state that a former home has kept the revision that its next home knows it by.
func (h *Holder) rebase(o offer, r *wire.CopyRecord) {
	arrived := states.SaveNumber{Generation: r.MovedAs}.Revision(&wire.Binding{Generation: r.MovedAs})
	if r.HasState() && r.Revision.Arrival < r.MovedAs && arrived.Compare(o.Base) == 0 {
		h.t.Note("took deltas for the copy that it kept when a move stopped its actor")
		r.Revision, r.Beat, r.MovedAs, r.Traits.Written = arrived, 0, 0, nil
	}
}
