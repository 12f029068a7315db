package gateway

import "time"

// patience says how long a request may wait in an admission queue. As in CoDel, it goes by the sojourn time, since that tells
// a burst from an overload: the queue of a burst drains. See journal/no-standing-queue.md.
//
// A queue may be burstTime long, for as long as it drains. While it stands or grows, what it may hold falls steadily to nothing.
// Patience comes back while there is no queue to speak of. The zero value has all of it.
type patience struct {
	stood     time.Duration // up to longestStand
	exhausted bool          // since the last review
	// sojourns has those of the last reviews, oldest first.
	sojourns [drainSpan / reviewEvery]time.Duration
}

const (
	// A queue counts once its oldest request has waited this long.
	standingSojourn = 100 * time.Millisecond
	// It is draining if that sojourn is shorter than it was this long ago.
	drainSpan = time.Second
	// A burst's queue grows for burstTime, and then needs drainSpan to show that it drains. So this much costs no patience.
	freeStand = burstTime + drainSpan
	// After that, what a queue may hold falls by one part in so many of the time for which it stands.
	fallPart     = 4
	longestStand = freeStand + fallPart*burstTime
	// Patience comes back this many times as fast as it goes.
	recoveryPace = 2
	// It is still shedding until it has this much back. Clients that have heeded a warning leave the queue short for a moment.
	leastPatience = 250 * time.Millisecond
)

// review is called every reviewEvery.
func (p *patience) review(sojourn time.Duration) {
	switch {
	case sojourn < standingSojourn && !p.exhausted:
		p.stood = max(p.stood-recoveryPace*reviewEvery, 0)
	case sojourn >= standingSojourn && sojourn >= p.sojourns[0]:
		p.stood = min(p.stood+reviewEvery, longestStand)
	}
	copy(p.sojourns[:], p.sojourns[1:])
	p.sojourns[len(p.sojourns)-1], p.exhausted = sojourn, false
}

// exhaust follows a sign of lasting overload, such as a queue that is longer than it may be.
func (p *patience) exhaust() { p.stood, p.exhausted = longestStand, true }

func (p *patience) longestWait() time.Duration {
	if wait := min((longestStand-p.stood)/fallPart, burstTime); wait >= leastPatience {
		return wait
	}
	return 0
}

func (p *patience) shedding() bool { return p.longestWait() == 0 }
