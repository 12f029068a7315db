// Package throttle is a client's side of admission control: how much it may have under way at an overloaded gateway, and
// how often it may retry a refusal. It has no clock or goroutine, so the simulator runs it too.
package throttle

import (
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

const (
	// A limit grows by this part of itself, and by half a request, for each growEvery in which it is reached.
	windowGrowth = 12
	growEvery    = 50 * time.Millisecond
	// A limit is lifted once it has not been reached for this long.
	windowLife = time.Second
	// It is also lifted this long after the last warning. A caller that sends in bursts reaches it too seldom to grow it back.
	longestLimit = 2 * time.Second
	// A warning keeps a limit from growing for at most this long. If slow calls fill the window, no reply comes to withdraw it.
	warningLife = 250 * time.Millisecond
)

// Window is one client's share of a gateway's limit, for one namespace. It shrinks when a reply says that the gateway is
// congested or full, and grows otherwise. The client refuses the excess itself, at once and at no cost to the node.
// It is safe for concurrent use, and its zero value has no limit.
type Window struct {
	load    atomic.Int64 // the cost of the attempts under way
	limit   atomic.Int64
	until   atomic.Int64 // when the limit is lifted
	latest  atomic.Int64 // when it is lifted however often it is reached
	grownAt atomic.Int64
	warned  atomic.Int64 // until when the last reply's warning holds, or 0
}

// Limited reports whether a limit is in force.
func (w *Window) Limited(now time.Duration) bool { return int64(now) < w.until.Load() }

// Admits reports whether there is room for another request.
func (w *Window) Admits(now time.Duration) bool {
	if !w.Limited(now) {
		return true
	}
	limit := w.limit.Load()
	if w.load.Load() < limit {
		return true
	}
	if now-time.Duration(w.grownAt.Load()) < growEvery {
		return false
	}
	// Replies come in bunches, one for each commit. Growing between those would undo their warnings.
	if int64(now) >= w.warned.Load() {
		limit += limit/windowGrowth + limiter.RequestCost/2
	}
	w.set(now, limit)
	return false
}

// Sent counts an attempt until Ended is called with the same size.
func (w *Window) Sent(bodyBytes int) { w.load.Add(int64(limiter.Cost(bodyBytes))) }

// Ended takes an attempt out of the window, and heeds what its reply says of the gateway.
func (w *Window) Ended(now time.Duration, bodyBytes int, reply *wire.Reply) {
	cost := int64(limiter.Cost(bodyBytes))
	load := w.load.Add(-cost)
	full := reply.Error.GetFull()
	if !full && !reply.Congested {
		if w.warned.Load() != 0 {
			w.warned.Store(0)
		}
		return
	}
	w.warned.Store(int64(now + warningLife))
	w.latest.Store(int64(now + longestLimit))
	// A refusal shows that the rest are all that there is room for. A window's worth of warnings takes half off.
	limit := load
	if !full {
		limit += cost
	}
	if w.Limited(now) {
		limit = min(limit, w.limit.Load())
	}
	if !full {
		limit -= cost / 2
	}
	w.set(now, max(limit, 1))
}

func (w *Window) set(now time.Duration, limit int64) {
	w.limit.Store(limit)
	w.grownAt.Store(int64(now))
	w.until.Store(min(int64(now+windowLife), w.latest.Load()))
}
