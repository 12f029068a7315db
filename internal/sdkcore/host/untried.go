package host

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A suspect's work is untried if it needed a trial, and runs without one or has outlasted it. Its host keeps telling the home
// of it until it is answered, so that work which is slow to kill is still found out (shard/home/untried.go).

// reportUntriedEvery lets two reports be lost before the home's evidence is too old.
const reportUntriedEvery = 3 * TickEvery

// untried is such work of one shard. Each has the number 0, and holds no slot.
type untried struct {
	work     []*trial
	reportAt time.Duration
}

// runUntried starts the reports of a suspect's work, unless they are under way.
func (s *Shard) runUntried(p *suspect, c *Call, calledAt time.Duration) {
	if p.untried == nil {
		p.untried = &trial{suspect: p, method: p.method, call: c, calledAt: calledAt}
		s.trials.untried.work = append(s.trials.untried.work, p.untried)
		s.reportUntried(p.untried)
	}
}

func (s *Shard) endUntried(t *trial) {
	t.ended, t.untried = true, nil
	s.reportUntried(t)
}

func (s *Shard) reportUntried(t *trial) {
	s.send(s.leader, &wire.Trial{
		Key: t.actor.key, Id: t.actor.id, Generation: t.actor.generation, Method: t.method,
		Ended: true, Running: !t.ended, Passed: t.ended || t.streamedEnough(s.now),
	})
}

func (s *Shard) watchUntried() {
	u := &s.trials.untried
	if s.now < u.reportAt {
		return
	}
	u.reportAt = s.now + reportUntriedEvery
	for _, t := range u.work {
		switch {
		case t.ended:
		case t.actor.work == nil || t.actor.phase >= stopped:
			s.endUntried(t)
		default:
			s.reportUntried(t)
		}
	}
	u.work = slices.DeleteFunc(u.work, func(t *trial) bool { return t.ended })
}
