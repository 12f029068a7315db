package client

import (
	"slices"
	"sync"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

// largeCalls has a client's large calls take turns. A call waits only before its first attempt, and keeps its room until it
// ends. So one that is refused here has done nothing, and one that fails over does not wait again.
type largeCalls struct {
	mu      sync.Mutex // a stripe's lock may be held when this is taken
	limit   limiter.LargeLimit
	waiting []*request // oldest first
}

// enter reports whether a new request may be sent at once. If not, it has been queued.
func (l *largeCalls) enter(r *request, now time.Duration) bool {
	if !limiter.IsLarge(r.plan.BodySize()) {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 && l.takeRoom(r, now) {
		return true
	}
	// With less than half of its time left it might time out at its actor, and that would turn a sure no into a maybe.
	r.sendBy = now + (r.plan.Deadline()-now)/2
	l.waiting = append(l.waiting, r)
	return false
}

func (l *largeCalls) takeRoom(r *request, now time.Duration) bool {
	r.hasRoom = l.limit.Take(now, r.plan.BodySize())
	return r.hasRoom
}

// leave gives up the room or the place of a request that has ended. No lock may be held.
func (l *largeCalls) leave(r *request) {
	if !limiter.IsLarge(r.plan.BodySize()) {
		return
	}
	l.mu.Lock()
	if r.hasRoom {
		l.limit.Release(r.plan.BodySize())
	}
	r.sendBy = 0 // if it is waiting, it must not be given room, which nobody would release
	l.mu.Unlock()
	l.advance()
}

// review adjusts the limit, given how long the nodes keep pings waiting, and refuses the calls that have waited too long.
// No lock may be held.
func (l *largeCalls) review(lag time.Duration) {
	var late []*request
	now := clock.Now()
	l.mu.Lock()
	l.limit.Review(now, lag)
	l.waiting = slices.DeleteFunc(l.waiting, func(r *request) bool {
		if now >= r.sendBy {
			late = append(late, r)
		}
		return now >= r.sendBy
	})
	l.mu.Unlock()
	for _, r := range late {
		r.update(r.refuseLarge)
	}
	l.advance()
}

// advance sends the waiting calls for which there is room.
func (l *largeCalls) advance() {
	for r, late := l.next(); r != nil; r, late = l.next() {
		if late {
			r.update(r.refuseLarge)
		} else {
			r.update(func() { r.attempt(clock.Now()) })
		}
	}
}

// next takes the oldest call out of the queue, if it has waited too long or there is room for it.
func (l *largeCalls) next() (r *request, late bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		return nil, false
	}
	r, now := l.waiting[0], clock.Now()
	late = now >= r.sendBy
	if !late && !l.takeRoom(r, now) {
		return nil, false
	}
	l.waiting[0], l.waiting = nil, l.waiting[1:]
	return r, late
}

func (r *request) refuseLarge() {
	r.abandon(wire.CodeOverloaded, "this client has too many large calls under way", nil)
}
