package transport

import (
	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

const (
	// A client sends nothing longer than a call, and so has no use for a longer frame.
	maxClientFrame = 2 * wire.MaxBody
	// These bound a frame's memory once it is decoded. The second allows the largest Save of the smallest writes.
	maxClientDecoded, maxHostDecoded = maxClientFrame + 64<<10, 64 << 20
)

// externalConn is what a connection allows its peer. Only a client or host that dialled is held to more than a node is.
type externalConn struct {
	is    bool
	meter meter
}

func (g *externalConn) meet(role wire.Hello_Role, dialled bool) {
	if g.is = !dialled && role != wire.Hello_NODE; !g.is {
		return
	}
	g.meter = meter{account: limit.AccountOf(limit.Party{}), maxFrame: wire.MaxFrame, maxDecoded: maxHostDecoded, paidAt: clock.Now()}
	g.meter.shedding.allowed = role != wire.Hello_HOST
	if role == wire.Hello_CLIENT {
		g.meter.maxFrame, g.meter.maxDecoded = maxClientFrame, maxClientDecoded
	}
}
