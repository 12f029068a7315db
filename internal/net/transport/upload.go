package transport

import (
	"time"

	"berth.dev/berth/internal/wire"
)

// A reader that comes late finds at least this much, or the end of the frame. So the wait for such a read may be the node's own.
const fullRead = 2 * maxRecord

// upload is how long a connection's reader has waited for its peer to send the rest of a frame.
// A gateway would take that time for a queue at its node, and refuse callers on slow links though it is idle.
type upload struct {
	waitingSince time.Duration // 0 unless a frame has partly arrived
	waited       time.Duration
}

// arrived notes a read of so many bytes, which ends a wait.
func (u *upload) arrived(now time.Duration, bytes int) {
	if bytes < fullRead {
		u.waited += now - u.waitingSince
	}
	u.waitingSince = 0
}

// deduct ends a frame. A request's deadline stays the same.
func (u *upload) deduct(body wire.Message) {
	if m, ok := body.(*wire.Request); ok && m.TimeoutFrom != 0 && m.TimeoutMs != 0 {
		m.DeductUpload(u.waited, wire.MaxTimeout)
	}
	u.waited = 0
}
