package recovery

import "time"

const (
	// Once some survivor's writes queue for this long, fewer actors are adopted. That is well short of the wait at which a gateway begins to refuse.
	fullQueueing = 40 * time.Millisecond
	// A cut takes about a recovery's round trips to show.
	cutEvery = 300 * time.Millisecond
	// For this long after a cut the limit grows by only a part of itself in each round, where it would otherwise double.
	waryFor, waryGrowth = 3 * time.Second, 0.25
	// Recovery must end even if the survivors never have room. A flood that finds them busy begins at busyLimit.
	minLimit, busyLimit = 2, 8
)

// headroom keeps callers' adoptions to what the survivors can do beside their own actors' work. Every datacenter has a part in each, and tells
// in its answer how long its own writes queue. See journal/recovering-with-no-room.md.
//
// The windows cannot do that. They go by the quickest recovery, which may itself have queued. And noise shrinks them too,
// so their floor must be high, and all leaders' floors together are more than a busy holder can carry.
type headroom struct {
	limit               float64 // of the actors under way in callers' windows
	cutUntil, waryUntil time.Duration
	busyUntil           time.Duration // writes have lately queued, or this node has been short of cores
}

// observe is told of one datacenter's queueing.
func (h *headroom) observe(now, queueing time.Duration, underWay int) {
	if queueing >= fullQueueing {
		h.busyUntil = now + waryFor
	}
	if queueing >= fullQueueing && now >= h.cutUntil && underWay > 0 {
		h.limit = max(minLimit, min(h.limit, float64(max(underWay, minWindow)))/2)
		h.cutUntil, h.waryUntil = now+cutEvery, now+waryFor
	}
}

// grow follows each actor for which every datacenter has answered.
func (h *headroom) grow(now time.Duration, underWay int) {
	switch {
	case float64(underWay) < h.limit/4: // a trickle says nothing of what there is room for
	case now >= h.waryUntil:
		h.limit = min(h.limit+1, 2*maxWindow)
	case now >= h.cutUntil:
		h.limit += waryGrowth
	}
}

// expectFlood is called when actors become orphans. Every leader begins at once, a round trip before any can hear of a queue.
func (h *headroom) expectFlood(now time.Duration) {
	if now < h.busyUntil {
		h.limit = busyLimit
	} else {
		h.limit = 2 * maxWindow
	}
}
