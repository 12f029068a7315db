package lead

import "time"

const (
	pacePeriod = 100 * time.Millisecond
	// Callers may wait a quarter longer than they usually do, and this much more.
	paceSlack = 1500 * time.Microsecond
	// The work must end even if the queue is not its own.
	maxStretch = 16
)

// Pace slows a leader's searches after a loss while they make its callers wait. A fixed share of its thread is too much on a node
// that is nearly full, and too little on an idle one. The zero value slows nothing. See journal/recovering-quickly.md.
type Pace struct {
	extra float64       // the stretch, less one
	usual time.Duration // the mean wait while nothing is paced

	periodEnd time.Duration
	sum       time.Duration
	samples   int
	used      bool
}

// Observe is told how long callers' work now waits at the leader.
func (p *Pace) Observe(now, wait time.Duration) {
	if p.sum, p.samples = p.sum+wait, p.samples+1; now < p.periodEnd {
		return
	}
	switch mean := p.sum / time.Duration(p.samples); {
	case !p.used && p.extra == 0:
		p.usual += (mean - p.usual) / 32
	case mean <= p.usual*5/4+paceSlack:
		p.extra = max(0, (1+p.extra)*0.9-1)
	case p.used:
		p.extra = min(maxStretch, (1+p.extra)*1.5) - 1
	}
	p.periodEnd, p.sum, p.samples, p.used = now+pacePeriod, 0, 0, false
}

// Stretch returns how long to wait between two steps, in place of the shortest time.
func (p *Pace) Stretch(shortest time.Duration) time.Duration {
	p.used = true
	return shortest + time.Duration(p.extra*float64(shortest))
}
