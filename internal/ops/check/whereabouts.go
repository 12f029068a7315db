package check

import (
	"slices"
	"sort"
	"time"
)

// whereabouts answers where a key's actor may have lived at a given time. That decides which
// faults can excuse a failure or a loss, so in doubt it names too many homes rather than too few.
type whereabouts struct {
	k        *key
	news     latest         // operations that prove where the actor lives, or that there is none
	learned  [maxDCs]latest // operations that prove that a datacenter knows itself to be the home
	settlers [maxDCs]spans  // when a new actor may have been placed in a datacenter
}

// whereabouts is built on first use, as few keys meet a fault.
func (k *key) whereabouts() *whereabouts {
	if k.past != nil {
		return k.past
	}
	w := &whereabouts{k: k}
	for _, op := range k.ops {
		if op.creates() {
			for home := range k.homesFor(op).all() {
				w.settlers[home].add(op.Sent, k.effectiveUntil(op, op.Code != OK))
			}
		}
		if op.located() && op.Home < maxDCs {
			w.settlers[op.Home].add(op.Sent, op.Answered+k.Skew)
		}
	}
	for _, op := range slices.SortedStableFunc(slices.Values(k.ops), byAnswered) {
		if op.located() || vacant(op) || op.Kind == Move && op.Code == OK {
			w.news.add(op)
		}
		if op.located() && op.Home < maxDCs && (op.ran() || op.Origin == op.Home) {
			w.learned[op.Home].add(op)
		}
	}
	k.past = w
	return w
}

// vacant reports whether an operation proves that its key had no actor.
func vacant(op *Op) bool {
	return op.Kind == Destroy && op.Code == OK || op.Code == NotFound && op.Kind != Lookup && !op.Failed()
}

// homes returns every datacenter that may have been the key's home, or about to be, at some time in an interval.
func (w *whereabouts) homes(from, to time.Duration) DCs {
	var homes DCs
	since, mayBeNew := -Forever, true
	if op := w.news.before(from - w.k.Skew); op != nil {
		since, mayBeNew = op.Sent, vacant(op)
		if op.located() {
			homes = SetOf(op.Home)
		}
	}
	to += w.k.Skew
	for _, op := range w.k.changes {
		if !w.k.mayTakeEffect(op, since, to) {
			continue
		}
		if op.Kind == Move {
			homes |= SetOf(op.To)
		} else {
			mayBeNew = true
		}
	}
	for dc := range w.k.everyone.all() {
		if mayBeNew && w.settlers[dc].overlap(since, to) {
			homes |= SetOf(dc)
		}
	}
	if w.k.failsOver && w.k.mayHaveFailedOver(homes, since, to) {
		return w.k.everyone
	}
	return homes
}

// own reports whether an operation was surely on an actor that its origin knew to be its own.
func (w *whereabouts) own(op *Op) bool {
	known := w.learned[op.Origin].before(op.Sent - w.k.Skew)
	return known != nil && (op.Pin == 0 || op.Pin == known.ID) &&
		!slices.ContainsFunc(w.k.changes, func(c *Op) bool { return w.k.mayTakeEffect(c, known.Sent, op.Answered+w.k.Skew) })
}

// mayTakeEffect reports whether a destroy or move may do so in an interval.
func (w *world) mayTakeEffect(op *Op, from, to time.Duration) bool {
	return (op.Code == OK || op.pending()) && op.Sent <= to && from <= w.effectiveUntil(op, op.pending())
}

// latest finds the last to be sent of the operations that had been answered by a given time.
type latest []*Op

// add takes operations in order of their answers.
func (l *latest) add(op *Op) {
	if n := len(*l); n == 0 || (*l)[n-1].Sent <= op.Sent {
		*l = append(*l, op)
	}
}

func (l latest) before(t time.Duration) *Op {
	n := sort.Search(len(l), func(i int) bool { return l[i].Answered >= t })
	if n == 0 {
		return nil
	}
	return l[n-1]
}

// spans is a union of closed intervals, in order.
type spans []span

type span struct{ from, to time.Duration }

// add takes intervals in order of their starts.
func (s *spans) add(from, to time.Duration) {
	if n := len(*s); n > 0 && from <= (*s)[n-1].to {
		(*s)[n-1].to = max((*s)[n-1].to, to)
		return
	}
	*s = append(*s, span{from, to})
}

// lastEnd returns the end of the last interval that had started by t.
func (s spans) lastEnd(t time.Duration) (time.Duration, bool) {
	n := sort.Search(len(s), func(i int) bool { return s[i].from > t })
	if n == 0 {
		return 0, false
	}
	return s[n-1].to, true
}

func (s spans) overlap(from, to time.Duration) bool {
	end, ok := s.lastEnd(to)
	return ok && from <= end
}

// homesFor returns where an operation may create an actor.
func (k *key) homesFor(op *Op) DCs {
	homes := k.homesIfOpen(op)
	for _, open := range k.Evacuations {
		if open.during(op) && homes&^open.DCs != 0 {
			homes |= open.DCs
		}
	}
	return homes
}

func (k *key) homesIfOpen(op *Op) DCs {
	if op.Has(Placed) {
		return SetOf(op.To)
	}
	homes := SetOf(op.Origin)
	for _, list := range k.Lists {
		if list.during(op) && !list.Has(op.Origin) {
			homes |= list.DCs
		}
	}
	return homes
}
