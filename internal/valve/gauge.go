package valve

import "time"

// gaugeSpan is how long each of a Gauge's two spans lasts.
const gaugeSpan = 50 * time.Millisecond

// Gauge reports the least wait that has been seen lately. That is high only while a queue stands: a burst or a stall
// delays some requests, but not all of those in two spans running. The zero Gauge reads 0.
type Gauge struct {
	since             time.Duration // when the current span began
	current, previous time.Duration
}

// Add takes one wait.
func (g *Gauge) Add(now, wait time.Duration) {
	switch age := now - g.since; {
	case age < gaugeSpan:
		g.current = min(g.current, wait)
	case age < 3*gaugeSpan:
		*g = Gauge{since: now, current: wait, previous: g.current}
	default:
		*g = Gauge{since: now, current: wait}
	}
}

// Read returns the standing wait, or 0 if there have been no recent samples.
func (g *Gauge) Read(now time.Duration) time.Duration {
	if now-g.since >= 3*gaugeSpan {
		return 0
	}
	return min(g.current, g.previous)
}

// Rising reports whether the queue is still growing. After a stall it is long, but shrinks.
func (g *Gauge) Rising() bool { return g.current > g.previous }
