package transport

import (
	"net"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// A gateway takes the time since a request's TimeoutFrom for a queue at its node.
func TestOnlyTheWaitForASlowLinkIsDeductedFromARequestsTimeout(t *testing.T) {
	const pause, timeout = 2 * time.Millisecond, 9 * time.Second
	_, far := net.Pipe()
	c := newBareConn(far)
	c.tls, c.socket.driven = noCipher{c.socket}, true
	c.externalConn.meet(wire.Hello_CLIENT, false)
	c.ChargeTo(limit.NewAccount(limit.NewPool(4<<20), limit.NewBudget(1000)))
	c.echoed.Store(int64(clock.Now() + time.Hour)) // so that it never goes stale
	c.peerClock.observe(1, 1)
	var got *wire.Request
	c.receive = func(f wire.Frame) { got = f.Body.(*wire.Request) }

	for _, link := range []struct{ piece, waits int }{
		{fullRead / 2, 13},
		{1 << 20, 0},
		{fullRead, 0}, // as a node that is behind would read it
	} {
		made := clock.Now()
		m := &wire.Request{Body: make([]byte, 7*fullRead), TimeoutMs: uint32(timeout.Milliseconds()), TimeoutFrom: int64(made)}
		m.Body = m.Body[len(wire.Frame{Body: m}.Append(nil))-len(m.Body):] // the last piece is like the others
		for piece := range slices.Chunk(wire.Frame{Body: m}.Append(nil), link.piece) {
			time.Sleep(pause)
			if _, err := c.open(piece); err != nil {
				t.Fatal(err)
			}
		}
		deducted := time.Duration(got.TimeoutFrom) - made
		if deducted < time.Duration(link.waits)*pause || link.waits == 0 && deducted != 0 {
			t.Errorf("in pieces of %d, %v is deducted", link.piece, deducted)
		}
		if allowed := got.Deadline(clock.Now(), 0) - made; allowed != timeout {
			t.Errorf("in pieces of %d, it has %v in all", link.piece, allowed)
		}
	}
}
