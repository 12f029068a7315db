package host

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// pace is how long a busy actor's handlers have lately taken.
type pace struct {
	began, ended time.Duration // the latest handler to begin, and the latest to end
	last, before time.Duration // how long the last two took
}

func (p *pace) end(now time.Duration) { p.ended, p.last, p.before = now, now-p.began, p.last }

// tooLate reports whether a call has waited so long behind others that it must be refused. Several gateways send an actor
// calls, each by its own guess of the actor's speed. If a call stayed until its time was up, it would end in doubt, and so
// would each one after it. It must start with a quarter of its time left, or with more if the actor's handlers need that.
//
// An actor that has ended no handler since the call came is stuck, and not overloaded. Socket events have their own repeats.
func (p *pace) tooLate(c *Call, now time.Duration) bool {
	if len(c.attempts) == 0 || c.Request.Method == wire.SocketMethod || p.ended <= c.attempts[0].arrived {
		return false
	}
	quarter := (c.expires - c.attempts[0].arrived) / 4
	needed := min(p.last, p.before) * 5 / 4
	return c.expires-now < min(max(needed, quarter), 3*quarter)
}
