package gateway

import "time"

// patience says how long a request may wait in an admission queue: its sojourn time, as in CoDel. See journal/no-standing-queue.md.
//
// A queue may be burstTime long. While it goes on growing, what it may hold falls steadily to nothing. One that has stopped growing
// costs no patience, since its load is being carried: it is a burst's, or its callers each wait for their answers.
// Patience comes back while there is no queue to speak of. The zero value has all of it.
type patience struct {
	stood     time.Duration // for how long the queue has grown, up to longestStand
	exhausted bool          // since the last review
	high      int           // the most that has been asked for at once, since patience was whole
	growing   time.Duration // how much longer the last new high counts as growth
}

const (
	// A queue counts once its oldest request has waited this long.
	standingSojourn = 100 * time.Millisecond
	// It is growing for this long after it has passed its high by one part in leastGrowth.
	growthSpan, leastGrowth = time.Second, 100
	// A burst's queue grows for burstTime, and counts as growing for growthSpan more. So this much costs no patience.
	freeStand = burstTime + growthSpan
	// After that, what a queue may hold falls by one part in so many of the time for which it grows.
	fallPart     = 4
	longestStand = freeStand + fallPart*burstTime
	// Patience comes back this many times as fast as it goes.
	recoveryPace = 2
	// It is still shedding until it has this much back. Clients that have heeded a warning leave the queue short for a moment.
	leastPatience = 250 * time.Millisecond
)

// review is called every reviewEvery, with the cost of all the namespace's requests.
func (p *patience) review(sojourn time.Duration, cost int) {
	if sojourn >= standingSojourn && cost > p.high+p.high/leastGrowth {
		p.high, p.growing = cost, growthSpan
	}
	switch {
	case sojourn < standingSojourn && !p.exhausted:
		if p.stood -= recoveryPace * reviewEvery; p.stood <= 0 {
			*p = patience{}
		}
	case p.growing > 0:
		p.stood = min(p.stood+reviewEvery, longestStand)
	}
	p.growing, p.exhausted = max(p.growing-reviewEvery, 0), false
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
