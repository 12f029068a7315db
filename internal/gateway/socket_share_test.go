package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestSocketsHaveAShareOfALineThatCallersKeepFull(t *testing.T) {
	const handler = 100 * time.Millisecond
	c := newCrowd(t)
	c.submit(callOf(0))
	c.g.lines[callOf(0).Key].each = handler
	admitted := func(method string) (n int) {
		for c.replies = nil; len(c.replies) == 0; n++ {
			m := callOf(0)
			m.Method = method
			if method == wire.SocketMethod {
				c.g.sockets.Call(m, func(r *wire.Reply) { c.replies = append(c.replies, r) })
			} else {
				c.submit(m)
			}
		}
		return n - 1
	}
	if calls, messages := admitted("add"), admitted(wire.SocketMethod); messages < calls/3 || messages > calls {
		t.Errorf("the line took %d calls, and then %d messages", calls, messages)
	}
}
