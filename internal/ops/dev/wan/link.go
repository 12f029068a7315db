// Package wan makes loopback connections behave as if they crossed an ocean: a TCP
// proxy delays each direction by its Link's time, and holds it while the Link is cut.
//
// It guarantees what TCP would. Bytes arrive in order and never early, a stream is never
// left with a gap, and a cut is silent: nothing crosses it, not a connect and not a close.
package wan

import (
	"sync"
	"sync/atomic"
	"time"
)

// Link is one direction between two places, shared by all their connections.
type Link struct {
	base  time.Duration
	tally *Tally

	mu      sync.Mutex // orders changes; readers need only the pointer
	current atomic.Pointer[condition]
}

// condition is a Link's state for a while. It is replaced, never changed.
type condition struct {
	cuts     int
	factor   float64
	reopened time.Time     // when the last cut ended
	replaced chan struct{} // closed when this is no longer current
}

// NewLink returns an open link with the given one-way delay.
func NewLink(delay time.Duration, tally *Tally) *Link {
	l := &Link{base: delay, tally: tally}
	l.current.Store(&condition{factor: 1, replaced: make(chan struct{})})
	return l
}

// Cut stops delivery until a matching Uncut, so cuts may overlap.
func (l *Link) Cut() { l.change(func(c *condition) { c.cuts++ }) }

// Uncut undoes one Cut, if there is one.
func (l *Link) Uncut() { l.change(func(c *condition) { c.cuts = max(c.cuts-1, 0) }) }

// Scale makes the delay factor times the usual one.
func (l *Link) Scale(factor float64) { l.change(func(c *condition) { c.factor = factor }) }

// Heal undoes every Cut, and Scale.
func (l *Link) Heal() { l.change(func(c *condition) { c.cuts, c.factor = 0, 1 }) }

// State returns the present delay, and whether the link is cut.
func (l *Link) State() (delay time.Duration, cut bool) {
	c := l.current.Load()
	return l.delay(c), c.cuts > 0
}

func (l *Link) change(edit func(*condition)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	next := *old
	next.replaced = make(chan struct{})
	edit(&next)
	if old.cuts > 0 && next.cuts == 0 {
		next.reopened = time.Now()
	}
	l.current.Store(&next)
	close(old.replaced)
	rouseCouriers()
}

func (l *Link) delay(c *condition) time.Duration { return time.Duration(float64(l.base) * c.factor) }

// arrival says when something sent at the given time arrives. What met a cut is sent again when that ends.
func (l *Link) arrival(c *condition, sent time.Time) time.Time {
	if sent.Before(c.reopened) {
		sent = c.reopened
	}
	return sent.Add(l.delay(c))
}
