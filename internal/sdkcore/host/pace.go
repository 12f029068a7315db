package host

import (
	"cmp"
	"time"

	"berth.dev/berth/internal/wire"
)

// pace is how long a busy actor's handlers have lately taken.
type pace struct {
	copyAsked    time.Duration // when it began to wait for a copy of the state that it woke with, or 0
	since        time.Duration // when the first handler began
	began, ended time.Duration // the latest handler to begin, and the latest to end
	queued       time.Duration // how much of the last its driver kept it waiting
	last, before time.Duration // how long the last two took
}

func (p *pace) end(now time.Duration) {
	p.since, p.ended, p.last, p.before = cmp.Or(p.since, p.began), now, now-p.began, p.last
}

// tooLate reports whether a call has waited so long behind others that it must be refused. Several gateways send an actor
// calls, each by its own guess of the actor's speed. If a call stayed until its time was up, it would end in doubt, and so
// would each one after it. It must start with a quarter of its time left, or with more if the actor's handlers need that.
// That quarter leaves out the time before the actor began on its calls, in which they waited for its state or a copy of that.
// However late that was, a thirty-second of the whole is kept for the Save and the reply.
//
// An actor that has ended no handler since the call came is stuck, and not overloaded. Socket events have their own repeats.
func (p *pace) tooLate(c *Call, now time.Duration) bool {
	if len(c.attempts) == 0 || c.Request.Method == wire.SocketMethod || p.ended <= c.attempts[0].arrived {
		return false
	}
	whole := c.expires - c.attempts[0].arrived
	quarter := min(whole, c.expires-p.since) / 4
	needed := min(p.last, p.before) * 5 / 4
	return c.expires-now < min(max(needed, quarter, whole/32), whole*3/4)
}

// refusal blames the queue on a wait for a copy if the actor is stalled by one now, or until it has had as long to work the queue off
// as that had to pile up.
func (p *pace) refusal(now time.Duration, stalled bool) *wire.Error {
	if stalled || p.copyAsked != 0 && now-p.since < p.since-p.copyAsked {
		return wire.Errorf(wire.CodeNotReplicated, "a second datacenter confirmed a copy of the actor's state too late for this call")
	}
	return wire.Errorf(wire.CodeOverloaded, "too many calls are waiting for this actor")
}
