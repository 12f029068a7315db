package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// reduce drops the reads that say nothing new, and so turns a storm of thousands into a few steps.
//
// Of two reads of the same thing, one implies the other if it must follow every other step that the other
// must follow, and precede every one that the other must precede: wherever it fits, the other fits beside it.
// So the steps that remain have a linearization exactly if all of them had.
func reduce(steps []step) []step {
	steps = slices.Clone(steps)
	for {
		slices.SortStableFunc(steps, bySubject)
		all := endsOf(steps)
		var kept []step
		for same := range runs(steps, func(a, b step) bool { return bySubject(a, b) == 0 }) {
			if same[0].reads() {
				same = tightest(same, all)
			}
			kept = append(kept, same...)
		}
		if len(kept) == len(steps) {
			return kept
		}
		steps = kept // with fewer steps to tell them apart, more reads may now be implied
	}
}

func bySubject(a, b step) int {
	return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.action, b.action), cmp.Compare(a.home, b.home))
}

// tightest returns those of several reads of one thing that no other of them implies.
func tightest(reads []step, all ends) []step {
	type ranked struct {
		step
		earliest, latest int // how many other steps must, and may, come before it
	}
	own := endsOf(reads)
	ranks := make([]ranked, len(reads))
	for i, r := range reads {
		ranks[i] = ranked{r, all.endedBefore(r.from) - own.endedBefore(r.from), all.begunBy(r.to) - own.begunBy(r.to)}
	}
	slices.SortFunc(ranks, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.latest, b.latest), cmp.Compare(b.earliest, a.earliest))
	})
	var kept []step
	earliest := -1
	for _, r := range ranks {
		if r.earliest > earliest {
			kept, earliest = append(kept, r.step), r.earliest
		}
	}
	return kept
}

// ends holds the ends of some intervals, each sorted.
type ends struct{ from, to []time.Duration }

func endsOf(steps []step) ends {
	e := ends{make([]time.Duration, len(steps)), make([]time.Duration, len(steps))}
	for i, s := range steps {
		e.from[i], e.to[i] = s.from, s.to
	}
	slices.Sort(e.from)
	slices.Sort(e.to)
	return e
}

func (e ends) endedBefore(t time.Duration) int {
	n, _ := slices.BinarySearch(e.to, t)
	return n
}

func (e ends) begunBy(t time.Duration) int {
	n, _ := slices.BinarySearch(e.from, t+1)
	return n
}

// shrink returns the evidence of a few of the steps that have no linearization even by themselves.
// It takes away only what can never be needed to explain the rest: whole lives, and reads.
func shrink(steps []step, deadline time.Time) []*Op {
	tryWithout := func(drop func(step) bool) {
		if rest := slices.DeleteFunc(slices.Clone(steps), drop); search(rest, deadline) == porcupine.Illegal {
			steps = rest
		}
	}
	for _, s := range steps {
		if s.action == born {
			tryWithout(func(other step) bool { return other.id == s.id })
		}
	}
	for _, s := range steps {
		if s.reads() {
			tryWithout(func(other step) bool { return other == s })
		}
	}
	var evidence []*Op
	for _, s := range steps {
		if s.op != nil {
			evidence = append(evidence, s.op)
		}
	}
	return evidence
}
