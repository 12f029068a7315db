package transport

import (
	"context"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// shedAt is the age of a connection's last echo at which a large call stops waiting for its account.
	shedAt = wire.MaxFrameAge / 2
	// shortestWait is for a slow link, whose echoes are that old anyway. A call that follows a refused one does not get it.
	shortestWait = 100 * time.Millisecond
)

// shedding refuses a client's large calls unread. The client's pings wait behind such a call, so a longer wait would end
// the connection. All of its calls would then be in doubt, and would be sent again.
type shedding struct {
	allowed bool // not for a host, whose calls are part of work that has been admitted
	left    int  // the bytes of a refused frame that have yet to be passed over
	begun   bool // the last large call that had to wait was refused
}

// skip passes over what has come of a refused frame. If more is to come, it leaves the decoder empty.
func (s *shedding) skip(d *decoder) {
	n := min(s.left, len(d.buf)-d.start)
	d.start, s.left = d.start+n, s.left-n
}

// lacksHead reports whether too little has come of a large frame to refuse it.
func (s *shedding) lacksHead(d *decoder) bool {
	return s.allowed && len(d.buf)-d.start < wire.RequestHead
}

// admitOrShed is settle for a large request.
func (c *Conn) admitOrShed(shard wire.Shard, seq uint64, length int) error {
	m := &c.externalConn.meter
	wait := time.Duration(c.echoed.Load()) + shedAt - clock.Now()
	if !m.shedding.begun {
		wait = max(wait, shortestWait)
	}
	ctx, cancel := context.WithTimeout(c.alive, wait)
	defer cancel()
	err := m.await(ctx)
	if m.shedding.begun = err != nil; err == nil || c.alive.Err() != nil {
		return err
	}
	// It costs no more to pass over than as many bytes of small calls, which are free too.
	m.debt -= time.Duration(length) * limit.BulkBytePrice
	m.shedding.left = wire.LengthSize + length
	m.finishFrame(&c.in)
	why := wire.Errorf(wire.CodeOverloaded, "the namespace has too many large calls on their way to this node")
	if !c.Send(wire.Frame{Shard: shard, Body: &wire.Reply{Seq: seq, Error: why}}) {
		c.Close() // so that the client knows that something is lost
	}
	return nil
}
