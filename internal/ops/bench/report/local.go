package report

import (
	"berth.dev/berth/internal/ops/bench/workload"
	"berth.dev/berth/internal/ops/check"
)

// localCalls tallies the calls from an awake actor's own datacenter that wait for no other.
type localCalls struct{ reads, writes tally }

// add takes a call whose origin is its actor's home.
func (l *localCalls) add(op workload.Op, record *check.Op, o outcome) {
	switch {
	case op.Class != workload.AwakeKey || record.Has(check.WantsReplicated):
	case op.Write:
		l.writes.add(o)
	default:
		l.reads.add(o)
	}
}

func (t *tally) asLocalCalls() LocalCalls {
	w := t.waits()
	return LocalCalls{Ops: w.Ops, Failed: w.Failed, AnsweredMS: t.wait.percentiles(0)}
}
