package transport

import (
	"errors"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/clock"
	"berth.dev/berth/internal/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// A client sends nothing longer than a call, and so has no use for a longer frame.
	maxClientFrame = 2 * wire.MaxBody
	// These bound a frame's memory once it is decoded. The second allows the largest Save of the smallest writes.
	maxClientDecoded, maxHostDecoded = maxClientFrame + 64<<10, 64 << 20
	// Each connection's queue is bounded, but anyone with a token can open many and read none. So those that have stopped
	// reading share this much, and past it any that holds more than a little is closed.
	maxHoard, smallHoard = 256 << 20, 256 << 10
)

var errSlowReader = errors.New("the peer reads too slowly, and the node is short of room for that")

// hoard is the bytes that wait for all the guests of this process that have stopped reading.
var hoard atomic.Int64

// guest is what a connection allows its peer. Only a client or host that dialled is held to more than a node is.
type guest struct {
	is    bool
	meter meter
	// These are under Conn.mu.
	sealed int // the driver's last batch
	held   int // its part of the hoard
}

func (g *guest) meet(role wire.Hello_Role, dialled bool) {
	if g.is = !dialled && role != wire.Hello_NODE; !g.is {
		return
	}
	g.meter = meter{account: limit.AccountOf(limit.Party{}), maxFrame: wire.MaxFrame, maxDecoded: maxHostDecoded, paidAt: clock.Now()}
	if role == wire.Hello_CLIENT {
		g.meter.maxFrame, g.meter.maxDecoded = maxClientFrame, maxClientDecoded
	}
}

func (g *guest) hold(bytes int) (inAll int64) {
	if bytes == g.held {
		return hoard.Load()
	}
	defer func() { g.held = bytes }()
	return hoard.Add(int64(bytes - g.held))
}

// hoards counts what waits for a guest, and reports whether to close it. A driver that has missed a ping is stuck in a write.
func (c *Conn) hoards(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting := 0
	if c.guest.is && !c.closed.Load() && now-c.lastPing > c.quiet+pingEvery {
		waiting = c.guest.sealed + len(c.queue)
	}
	return c.guest.hold(waiting) > maxHoard && waiting > smallHoard
}
