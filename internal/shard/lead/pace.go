package lead

import "time"

const (
	pacePeriod = 100 * time.Millisecond
	// The longest wait of a period may be half as long again as it usually is, and this much more.
	paceSlack = 1500 * time.Microsecond
	// The work must end even if the queue is not its own.
	maxStretch, maxShrink = 8, 4
	// The usual wait is a mean over so many periods. It follows far more slowly while the work is at its slowest,
	// since the survivors of a loss may be busier for good.
	usualOver, usualOverIfSlowest = 32, 4096
)

// Pace slows a leader's searches after a loss while they make its callers wait. A fixed share of its thread is too much on a node
// that is nearly full, and too little on an idle one. The zero value slows nothing. See journal/recovering-quickly.md.
//
// It goes by the longest waits. A step holds up only the callers that come just then, so no queue stands, and the mean hardly moves.
type Pace struct {
	extra float64       // the stretch, less one
	usual time.Duration // of a period's longest wait

	periodEnd time.Duration
	longest   time.Duration
	used      bool
}

// Observe is told how long some caller's work has waited at the leader.
func (p *Pace) Observe(now, wait time.Duration) {
	if p.longest = max(p.longest, wait); now < p.periodEnd {
		return
	}
	switch allowed := p.usual*3/2 + paceSlack; {
	case !p.used && p.extra == 0:
		p.usual += (p.longest - p.usual) / usualOver
	case p.longest <= allowed:
		p.extra = max(0, (1+p.extra)*0.9-1)
	case p.extra == maxStretch-1:
		p.usual += (p.longest - p.usual) / usualOverIfSlowest
	case p.used:
		p.extra = min(maxStretch, (1+p.extra)*1.5*float64(p.longest)/float64(allowed)) - 1
	}
	p.periodEnd, p.longest, p.used = now+pacePeriod, 0, false
}

// Stretch returns how long to wait between two steps, in place of the shortest time.
func (p *Pace) Stretch(shortest time.Duration) time.Duration {
	p.used = true
	return shortest + time.Duration(p.extra*float64(shortest))
}

// Shrink returns how much to do in a step, in place of the most. Rarer steps alone would hold up fewer callers, but each for as long.
func (p *Pace) Shrink(most int) int { return max(1, int(float64(most)/min(1+p.extra, maxShrink))) }
