package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

const (
	// Clients retry for as long as a failover may take, so hardly a call fails. One that was held up for longer than this counts as if it had.
	heldUp = time.Second
	// Actors have recovered once at most one call in recoveredOneIn does, in every period of recoveredFor.
	recoveredOneIn, recoveredFor = 1000, 10 * time.Second
)

// Recovery is how the calls fared whose actors were to fail over from the first datacenters that were lost. Times run from that loss.
type Recovery struct {
	// RecoveryS is absent if there was no such call. If they never recover, it runs to the last.
	RecoveryS *float64 `json:"recovery_s,omitempty"`
	// FirstAnswerS is absent if none was answered by another home.
	FirstAnswerS *float64 `json:"first_answer_s,omitempty"`
	// FailoverCalls are all of those that ended after the loss.
	FailoverCalls *Waits `json:"failover_calls,omitempty"`
}

// firstLoss is a run's first `lose` fault, and what became of the calls that it touched.
type firstLoss struct {
	in check.DCs // or none
	at time.Duration
	// By the plan's index: whether the key's actor was last known to be there, and whether it may have been.
	there, maybeThere []bool

	calls    tally
	ends     []callEnd
	answerAt time.Duration
}

type callEnd struct {
	at  time.Duration
	bad bool
}

func newFirstLoss(facts Facts, records []*check.Op) *firstLoss {
	l := &firstLoss{at: check.Forever, answerAt: check.Forever}
	for _, f := range facts.Workload.Faults {
		if f.Do == workload.Lose && f.Start() < l.at {
			l.in, l.at = 0, f.Start()
			for _, dc := range f.In {
				l.in |= check.SetOf(check.DC(dc))
			}
		}
	}
	if l.in != 0 {
		l.findActors(facts, records)
	}
	return l
}

// findActors goes by the answers before the loss. A change or a create that may have been under way leaves its key in doubt.
func (l *firstLoss) findActors(facts Facts, records []*check.Op) {
	plan := facts.Plan
	l.there, l.maybeThere = make([]bool, plan.Keys()), make([]bool, plan.Keys())
	vacant := make([]bool, plan.Keys()) // no actor is known to have the key
	for i := range vacant {
		vacant[i] = i >= plan.Touched
		l.there[i] = !vacant[i] && l.in.Has(check.DC(plan.Key(i).FirstHome(facts.Workload.DCs())))
	}
	each := func(visit func(index int, op *check.Op, settled bool)) {
		for _, op := range records {
			if op != nil && (op.Sent <= l.at+heldUp || op.Kind == check.Move && l.in.Has(op.To)) {
				visit(plan.Index(workload.Key(op.Key)), op, op.Answered < l.at && !op.Failed())
			}
		}
	}
	lastChange := map[int]*check.Op{}
	each(func(i int, op *check.Op, settled bool) {
		switch {
		case op.Kind != check.Move && op.Kind != check.Destroy:
		case !settled:
			l.maybeThere[i] = true
		case op.Code == check.OK:
			lastChange[i], vacant[i], l.there[i] = op, op.Kind == check.Destroy, op.Kind == check.Move && l.in.Has(op.To)
		}
	})
	each(func(i int, op *check.Op, settled bool) {
		if settled && op.Code == check.OK && mayCreate(op) && follows(op, lastChange[i]) {
			vacant[i], l.there[i] = false, l.in.Has(op.Home)
		}
	})
	each(func(i int, op *check.Op, settled bool) {
		l.maybeThere[i] = l.maybeThere[i] || !settled && vacant[i] && mayCreate(op) && l.in.Has(op.Origin)
	})
}

func mayCreate(op *check.Op) bool {
	return op.Kind == check.GetOrCreate || op.Kind == check.Call && op.Pin == 0
}

// follows reports whether an answer tells of the time after a change, which may be nil.
// A call that meets a destroy waits for it, and then makes the next actor.
func follows(op, change *check.Op) bool {
	return change == nil || op.Sent > change.Answered || change.Kind == check.Destroy && op.ID != change.Pin && op.Answered > change.Sent
}

// spared reports whether there was a loss, and a key's actor was certainly elsewhere.
func (l *firstLoss) spared(index int) bool {
	return l.in != 0 && !l.there[index] && !l.maybeThere[index]
}

// add is given each call to an actor of the kind that fails over.
func (l *firstLoss) add(index int, record *check.Op, o outcome) {
	if record.Answered < l.at || l.in.Has(record.Origin) || !l.there[index] {
		return
	}
	l.calls.add(o)
	l.ends = append(l.ends, callEnd{record.Answered, o.failure != check.OK || o.wait-o.floor > heldUp})
	if record.Code == check.OK && !l.in.Has(record.Home) && !l.maybeThere[index] {
		l.answerAt = min(l.answerAt, record.Answered)
	}
}

func (l *firstLoss) recovery() (r Recovery) {
	if len(l.ends) == 0 {
		return r
	}
	r.RecoveryS, r.FailoverCalls = new((max(l.at, recoveredAt(l.ends)) - l.at).Seconds()), new(l.calls.waits())
	if l.answerAt != check.Forever {
		r.FirstAnswerS = new((l.answerAt - l.at).Seconds())
	}
	return r
}

// recoveredAt returns the end of the last bad call that begins a period with too many, or 0.
func recoveredAt(ends []callEnd) time.Duration {
	slices.SortFunc(ends, func(a, b callEnd) int { return cmp.Compare(a.at, b.at) })
	bad, past := 0, len(ends)
	for i, end := range slices.Backward(ends) {
		for ; ends[past-1].at >= end.at+recoveredFor; past-- {
			if ends[past-1].bad {
				bad--
			}
		}
		if !end.bad {
			continue
		}
		if bad++; bad*recoveredOneIn > past-i {
			return end.at
		}
	}
	return 0
}

func (r *Recovery) printRecovery(to io.Writer) {
	switch {
	case r.RecoveryS == nil:
	case r.FirstAnswerS == nil:
		_, _ = fmt.Fprintln(to, "No actor failed over.")
	default:
		_, _ = fmt.Fprintf(to, "Actors that failed over first answered %.1f s after the loss, and 99.9%% of their calls were prompt from %.1f s on.\n", *r.FirstAnswerS, *r.RecoveryS)
	}
}
