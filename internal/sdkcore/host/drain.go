package host

import (
	"maps"
	"slices"
	"time"
)

// slowestDrain is the longest gap between two stops in a shard, so that a host with few actors is soon gone.
const slowestDrain = 10 * time.Millisecond

// drain stops a shard's actors at an even pace. All at once, their hooks, last Saves and wakes elsewhere would queue behind each other.
type drain struct {
	left []string // IDs
	next time.Duration
	gap  time.Duration
}

// Drain stops every actor within the first half of a grace, which leaves the rest for their handlers and hooks.
// Each serves until its turn, but one that is placed here later is stopped at once.
func (s *Shard) Drain(now, grace time.Duration) {
	d := &drain{left: slices.Sorted(maps.Keys(s.actors)), next: now}
	d.gap = min(grace/2/time.Duration(len(d.left)+1), slowestDrain)
	s.setTime(now)
	s.drain = d
	s.stopDue()
}

// stopDue stops the actors whose turn comes before the next tick.
func (s *Shard) stopDue() {
	for d := s.drain; len(d.left) > 0 && d.next < s.now+TickEvery; d.left = d.left[1:] {
		if a := s.actors[d.left[0]]; a != nil {
			s.stop(a)
		}
		d.next += d.gap
	}
}
