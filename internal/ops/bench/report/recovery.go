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

// Recovery is how the calls fared whose actors were in the first datacenters that were lost.
type Recovery struct {
	// RecoveryS runs from the loss, and is of the actors that fail over. It is absent if none was called.
	// If they never recover, it runs to the last call.
	RecoveryS *float64 `json:"recovery_s,omitempty"`
	// FirstAnswerS is absent if none was answered by another home.
	FirstAnswerS *float64 `json:"first_answer_s,omitempty"`
	// FailoverCalls are all of those that ended after the loss.
	FailoverCalls *Waits `json:"failover_calls,omitempty"`

	// DeclaredRecoveryS is the same for all other actors. It runs from when the operator begins to declare the loss.
	DeclaredRecoveryS *float64 `json:"declared_recovery_s,omitempty"`
	// DeclaredCalls are the calls that it is of: those that fell due from then on.
	DeclaredCalls *Waits `json:"declared_calls,omitempty"`

	// These tell of the calls that failed or were held up: of those two sorts, and between survivors after the loss.
	FailoverLate  *LateCalls `json:"failover_late,omitempty"`
	DeclaredLate  *LateCalls `json:"declared_late,omitempty"`
	SurvivorsLate *LateCalls `json:"survivors_late,omitempty"`
}

// firstLoss is a run's first `lose` fault, and what became of the calls that it touched.
type firstLoss struct {
	in check.DCs // or none
	at time.Duration
	// By the plan's index: whether the key's actor was last known to be there, and whether it may have been.
	there, maybeThere []bool

	failingOver, declared outage
	answerAt              time.Duration
	survivors             lateCalls
}

// outage has the calls to some actors, from a time at which none of those could answer.
type outage struct {
	since time.Duration
	calls tally
	ends  []callEnd
	late  lateCalls
}

func (u *outage) add(record *check.Op, o outcome) {
	u.calls.add(o)
	u.ends = append(u.ends, callEnd{record.Answered, isLate(o)})
	u.late.add(record, o)
}

// close returns how long the outage lasted, and its calls' waits. Both are nil if there was no call.
func (u *outage) close() (seconds *float64, waits *Waits) {
	if len(u.ends) == 0 {
		return nil, nil
	}
	return new((max(u.since, recoveredAt(u.ends)) - u.since).Seconds()), new(u.calls.waits())
}

type callEnd struct {
	at  time.Duration
	bad bool
}

func newFirstLoss(facts Facts, records []*check.Op) *firstLoss {
	l := &firstLoss{at: check.Forever, answerAt: check.Forever}
	for _, f := range facts.Workload.Faults {
		if f.Do == workload.Lose && f.Start() < l.at {
			l.in, l.at, l.failingOver.since, l.declared.since = 0, f.Start(), f.Start(), f.End()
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

// add is given each call that is not between survivors.
func (l *firstLoss) add(index int, failsOver bool, due time.Duration, record *check.Op, o outcome) {
	switch {
	case l.in == 0 || record.Answered < l.at || l.in.Has(record.Origin) || !l.there[index]:
	case failsOver:
		l.failingOver.add(record, o)
		if record.Code == check.OK && !l.in.Has(record.Home) && !l.maybeThere[index] {
			l.answerAt = min(l.answerAt, record.Answered)
		}
	case due >= l.declared.since:
		l.declared.add(record, o)
	}
}

// addSpared is given each call that is between survivors.
func (l *firstLoss) addSpared(record *check.Op, o outcome) {
	if record.Answered >= l.at {
		l.survivors.add(record, o)
	}
}

func (l *firstLoss) recovery() (r Recovery) {
	r.FailoverLate, r.DeclaredLate, r.SurvivorsLate = l.failingOver.late.close(), l.declared.late.close(), l.survivors.close()
	r.RecoveryS, r.FailoverCalls = l.failingOver.close()
	r.DeclaredRecoveryS, r.DeclaredCalls = l.declared.close()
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
	if r.DeclaredRecoveryS != nil {
		_, _ = fmt.Fprintf(to, "Of the calls to the lost datacenter's ordinary actors, 99.9%% were prompt from %.1f s after the declaration on.\n", *r.DeclaredRecoveryS)
	}
}
