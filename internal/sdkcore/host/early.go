package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A socket's messages are separate calls, and one may overtake another. To refuse it makes its gateway wait for every answer, and then
// send one at a time. Where a Save is slow, that left a socket with about one message for each Save. So it first waits a moment for its turn.

const (
	maxEarlyMessages = 256 // of one actor
	maxEarlyWait     = 200 * time.Millisecond
)

// earlyMessages is those that wait, oldest first.
type earlyMessages struct {
	calls
	count int
}

// setAside takes the first queued call, which has been found out of turn, unless it has waited before. It reports whether it did.
func (e *earlyMessages) setAside(w *work, now time.Duration) bool {
	c := w.queued.head
	if oldest := c.Event().GetOldest(); c.ready != 0 || oldest == 0 || oldest >= c.Event().Number || e.count == maxEarlyMessages {
		return false
	}
	c.ready = now
	e.push(w.queued.pop())
	e.count++
	return true
}

// resumeAfter queues again the message that follows one that has been handled.
func (e *earlyMessages) resumeAfter(w *work, handled *wire.SocketEvent) {
	e.filter(func(c *Call) bool {
		next := c.Event().Number == handled.Number+1 && c.Event().Connection == handled.Connection
		if next {
			w.queued.push(c)
			e.count--
		}
		return !next
	})
}

// resumeOverdue queues again those that have waited for long enough.
func (e *earlyMessages) resumeOverdue(w *work, now time.Duration) {
	for e.head != nil && now-e.head.ready >= maxEarlyWait {
		w.queued.push(e.pop())
		e.count--
	}
}
