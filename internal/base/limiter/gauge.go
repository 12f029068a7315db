package limiter

import "time"

// gaugeSpan is how long each of a Gauge's two spans lasts.
const gaugeSpan = 50 * time.Millisecond

// Gauge reports the least wait that has been seen lately. That is high only while a queue stands: a burst or a stall
// delays some requests, but not all of those in two spans running. The zero Gauge reads 0.
type Gauge struct {
	since             time.Duration // when the current span began
	current, previous time.Duration
	// When the newest request of each span began to wait.
	newest, previousNewest time.Duration
}

// Add takes one wait.
func (g *Gauge) Add(now, wait time.Duration) {
	switch age := now - g.since; {
	case age < gaugeSpan:
		g.current, g.newest = min(g.current, wait), max(g.newest, now-wait)
	case age < 3*gaugeSpan:
		*g = Gauge{since: now, current: wait, previous: g.current, newest: now - wait, previousNewest: g.newest}
	default:
		*g = Gauge{since: now, current: wait, newest: now - wait}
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
// Waits that all count from the start of one stall grow too, as those of HTTP requests do, but show nothing of the kind.
func (g *Gauge) Rising() bool { return g.current > g.previous && g.newest > g.previousNewest }
