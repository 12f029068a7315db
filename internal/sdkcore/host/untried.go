package host

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// A suspect's work is untried while it runs outside the trial that it needed. It could still kill the host, so no trial of
// less likely work goes on beside it. Once it is itself the likeliest on its host, and nobody waits, it goes back on trial.
// So work that is slow to kill is blamed as soon as the harmless work beside it has finished.

// sureCrashes is how many hosts a suspect must have lost to be blamed though other work has lost as many,
// or for a stream that has run for so long that any death would have fallen in it.
const sureCrashes = 3

// likelihood ranks work by the hosts that it has lost. Among equals a long stream is the less likely, and 0 is never blamed.
type likelihood uint64

func (p *suspect) likelihood(now time.Duration) likelihood {
	switch {
	case !p.streamedEnough(now):
		return 2*likelihood(p.crashes) + 1
	case p.crashes >= sureCrashes:
		return 2 * likelihood(p.crashes)
	}
	return 0
}

// likelihoods counts the untried work of all of a host's shards.
type likelihoods map[likelihood]int

func (l *likelihoods) add(rank likelihood, n int) {
	if *l == nil {
		*l = likelihoods{}
	}
	if (*l)[rank] += n; (*l)[rank] == 0 {
		delete(*l, rank)
	}
}

// accuse reports whether a death of the host may be blamed on a suspect, given all the other work.
func (l likelihoods) accuse(p *suspect, now time.Duration) bool {
	own := p.likelihood(now)
	for rank, n := range l {
		if p.untried && rank == p.counted {
			n--
		}
		if n > 0 && (rank > own || rank == own && p.crashes < sureCrashes) {
			return false
		}
	}
	return own != 0
}

// letGo has a suspect's work go on, or start, outside a trial.
func (s *Shard) letGo(p *suspect) {
	slot := s.cfg.Trials
	p.untried, p.counted, p.free = true, p.likelihood(s.now), p.free || !p.streamedEnough(s.now)
	slot.locked(func() { slot.untried.add(p.counted, 1) })
	s.trials.untried = append(s.trials.untried, p)
	s.resume(p.actor)
}

// watchUntried forgets the work that has finished, and puts the likeliest of the rest back on trial if it can.
func (s *Shard) watchUntried() {
	k, slot := &s.trials, s.cfg.Trials
	if len(k.untried) == 0 || s.now < k.watchAt {
		return
	}
	k.watchAt = s.now + TickEvery/2
	k.untried = slices.DeleteFunc(k.untried, func(p *suspect) bool {
		finished := p.finished()
		slot.locked(func() {
			slot.untried.add(p.counted, -1)
			if p.untried, p.counted = !finished, p.likelihood(s.now); p.untried {
				slot.untried.add(p.counted, 1)
			}
		})
		if finished || p.streams() && !p.reported {
			p.reported = true
			s.send(s.leader, &wire.Trial{Key: p.actor.key, Id: p.actor.id, Generation: p.actor.generation, Method: p.method, Ended: true, Passed: finished})
		}
		return finished
	})
	slot.locked(func() {
		if slot.taken || slot.waiting > 0 {
			return
		}
		if i := slices.IndexFunc(k.untried, func(p *suspect) bool { return slot.untried.accuse(p, s.now) }); i >= 0 {
			p := k.untried[i]
			slot.untried.add(p.counted, -1)
			slot.taken, p.untried, k.untried = true, false, slices.Delete(k.untried, i, i+1)
			k.begin(p, s.now).begun = true // it is running already, and has had its time
		}
	})
}
