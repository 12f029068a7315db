package standby

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/base/budget"
)

const (
	// A delta weighs this much beside its bytes, since it costs the holder a read and a write however small it is.
	deltaWeight = 2 << 10
	// The least window grows with the backlog's debt, up to overdueWindows times this.
	leastPacedWindow, overdueWindows = 64 << 10, 8
	firstPacedWindow                 = 256 << 10
	// queueTarget is under the wait at which a gateway begins to refuse calls, so that the backlog gives way first.
	queueTarget = 30 * time.Millisecond
	// The holder may be this far ahead of its budget, since a single frame of pages can put it half as far.
	restSlack = 100 * time.Millisecond
	// A holder that asks for this much rest cannot afford what it was sent. Its rest is capped, so only a smaller window slows it further.
	// Otherwise each shard would bring it a window a second whatever its budget, and a node leads dozens.
	exhaustedRest = 900 * time.Millisecond
	// The quickest answer is remembered for one to two times this. The route may have become longer.
	quickestLife = 30 * time.Second
)

// pacedWindow bounds how much of the backlog is unanswered. The home's budget cannot see a queue on the link, or in the holder's
// inbox or log, where it would hold up the steady stream and the holder's own calls. The time that answers take shows them all.
// So, as in LEDBAT, the window shrinks after each round trip in which even the quickest answer was late. The zero value is ready for use.
type pacedWindow struct {
	size, inFlight int // by weight
	shrunk         bool
	filled         bool // in this round trip

	restUntil  time.Duration // nothing is sent before this, since the holder is over its own budget
	leastUntil time.Duration // and before this the window is at its smallest, unless the backlog is overdue

	roundEnd time.Duration
	inRound  time.Duration // the quickest answer in this round trip

	quickest, earlierQuickest time.Duration
	quickestUntil             time.Duration
}

func (w *pacedWindow) hasRoom(now time.Duration, debt budget.Debt) bool {
	if now < w.restUntil {
		return false
	}
	if now < w.leastUntil && debt < 1 {
		w.size, w.shrunk = leastPacedWindow, true
		return w.inFlight < w.size
	}
	least := int(leastPacedWindow * (1 + (overdueWindows-1)*debt))
	w.size = max(cmp.Or(w.size, firstPacedWindow), least)
	w.filled = w.filled || w.inFlight >= w.size
	return w.inFlight < w.size
}

// restart follows a silence, after which nothing is known of how busy the holder is.
func (w *pacedWindow) restart() { w.size, w.shrunk = 0, false }

// rest takes for how long the holder's budget has been spent in advance.
func (w *pacedWindow) rest(now, rest time.Duration) {
	if rest > restSlack {
		w.restUntil = max(w.restUntil, now+min(rest-restSlack, silentAfter))
	}
	if rest >= exhaustedRest {
		w.leastUntil = w.restUntil + exhaustedRest
	}
}

// observe takes the time that the answer to any frame took.
func (w *pacedWindow) observe(now, took time.Duration) {
	if now >= w.quickestUntil {
		w.earlierQuickest, w.quickest, w.quickestUntil = cmp.Or(w.quickest, took), took, now+quickestLife
	}
	w.quickest, w.inRound = min(w.quickest, took), min(cmp.Or(w.inRound, took), took)
	if now < w.roundEnd {
		return
	}
	switch late := w.inRound > min(w.quickest, w.earlierQuickest)+queueTarget || now < w.restUntil; {
	case w.size == 0:
	case late && w.inFlight > 0:
		w.size, w.shrunk = w.size*3/4, true
	case w.filled && w.shrunk:
		w.size += w.size / 4
	case w.filled:
		w.size *= 2
	}
	w.roundEnd, w.inRound, w.filled = now+took, 0, false
}
