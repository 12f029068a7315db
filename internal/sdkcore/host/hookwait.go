package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// maxHookWait is how long the hook for a socket's message or close may wait for other actors in all, on top of its limit.
// It outlasts the longest lease. So a silence of the leader either fits in it, or is noticed and has the hook run again.
// With the longest limit it makes 15 s, which must stay under the 20 s after which a gateway closes a stalled socket.
const maxHookWait = 5 * time.Second

// hookWait keeps a hook's waits for other actors from counting against its limit.
// When a wait begins the hook is lent all that is left of maxHookWait, and when it ends it gives back what it has not used.
type hookWait struct {
	used, lent, lentAt time.Duration
}

func (c *Call) mayWait() bool { return c.Event().GetKind() > wire.SocketEvent_CONNECT }

func (w *hookWait) begin(c *Call, now time.Duration) {
	if c.mayWait() && now < c.Deadline {
		owed := maxHookWait - w.used
		w.lent, w.lentAt = min(owed, c.expires-c.Deadline), now
		c.Deadline += w.lent
		c.hurried = c.hurried || w.lent < owed // pauses of the host have used up the time, so an overrun is not the hook's fault
	}
}

func (w *hookWait) end(c *Call, now time.Duration) {
	used := min(now-w.lentAt, w.lent)
	c.Deadline -= w.lent - used
	w.used, w.lent = w.used+used, 0
}

// WaitLeft returns how much later a running handler's Deadline may yet become, if it waits for other actors.
func (c *Call) WaitLeft() time.Duration {
	if !c.running() || !c.mayWait() {
		return 0
	}
	if calls := c.actor.work.outcalls; calls != nil {
		return maxHookWait - calls.wait.used - calls.wait.lent
	}
	return maxHookWait
}
