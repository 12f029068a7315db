package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
)

// underWay is how long before a turn a call may have fallen due, and yet be caught by it.
const underWay = 500 * time.Millisecond

// Turn is the start or the end of a fault, and the calls that fell due from just before it until the next turn.
// Destroys and moves are left out: they wait for leases, which no call does.
type Turn struct {
	AtS   float64 `json:"at_s"`
	What  string  `json:"what"`
	Calls Waits   `json:"calls"`
	// LastFailureS is how long after the turn the last failure of any kind of operation was answered.
	LastFailureS float64 `json:"last_failure_s"`

	at    time.Duration
	calls tally
}

type turns []Turn

// newTurns lists a workload's turns in order. Those at one moment are one.
func newTurns(faults []workload.Fault) (all turns) {
	add := func(at time.Duration, what string) {
		if i := slices.IndexFunc(all, func(t Turn) bool { return t.at == at }); i >= 0 {
			all[i].What += "; " + what
		} else {
			all = append(all, Turn{AtS: at.Seconds(), What: what, at: at})
		}
	}
	for _, f := range faults {
		add(f.Start(), f.String())
		add(f.End(), "end of "+f.String())
	}
	slices.SortFunc(all, func(a, b Turn) int { return cmp.Compare(a.at, b.at) })
	return all
}

// before returns the last turn up to a time, or nil.
func (all turns) before(at time.Duration) *Turn {
	for i := len(all) - 1; i >= 0; i-- {
		if all[i].at <= at {
			return &all[i]
		}
	}
	return nil
}

func (all turns) add(op workload.Op, o outcome) {
	if t := all.before(op.Due + underWay); t != nil && op.Verb.Calls() {
		t.calls.add(o)
	}
}

func (all turns) failed(answered time.Duration) {
	if t := all.before(answered); t != nil {
		t.LastFailureS = max(t.LastFailureS, (answered - t.at).Seconds())
	}
}

func (all turns) close() []Turn {
	for i := range all {
		all[i].Calls, all[i].calls = all[i].calls.waits(), tally{}
	}
	return all
}

func printTurns(b *strings.Builder, all []Turn) {
	const layout = "%7v %9v %7v %15s %8s %16s  %s\n"
	if len(all) > 0 {
		fmt.Fprintf(b, "\n"+layout, "at, s", "calls", "failed", "over floor p99", "max", "last failure, s", "fault")
	}
	for _, t := range all {
		fmt.Fprintf(b, layout, t.AtS, t.Calls.Ops, t.Calls.Failed,
			figure(t.Calls.OverFloorMS.P99), figure(t.Calls.OverFloorMS.Max), fmt.Sprintf("%.1f", t.LastFailureS), t.What)
	}
}
