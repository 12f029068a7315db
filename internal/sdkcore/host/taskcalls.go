package host

import (
	"slices"
	"time"
)

// With more steps than this in calls, only a tick looks at them all.
const fewCallers = 16

// stepCalls has those of an actor's steps that may have calls under way. There can be 16,384, each with events of its own,
// so to visit them all at each event would hold up the shard for longer than its lease.
type stepCalls struct {
	all       []*outcalls
	listed    map[*outcalls]bool
	fresh     []*outcalls // that have a call which has not been pursued
	pursuedAt time.Duration
}

// caller has some calls pursued until they have ended.
func (k *tasks) caller(calls *outcalls) *outcalls {
	c := &k.callers
	if c.listed == nil {
		c.listed = map[*outcalls]bool{}
	}
	if c.fresh = append(c.fresh, calls); !c.listed[calls] {
		c.all, c.listed[calls] = append(c.all, calls), true
	}
	return calls
}

func (k *tasks) pursueCalls() {
	c, due := &k.callers, k.callers.fresh
	whole := len(c.all) <= fewCallers || k.s.now >= c.pursuedAt+TickEvery/2
	if c.fresh = nil; whole {
		due, c.pursuedAt = c.all, k.s.now
	}
	for _, calls := range due {
		k.s.pursue(calls)
	}
	if whole {
		c.all = slices.DeleteFunc(c.all, func(calls *outcalls) bool {
			if len(calls.waiting) == 0 {
				delete(c.listed, calls)
			}
			return len(calls.waiting) == 0
		})
	}
}
