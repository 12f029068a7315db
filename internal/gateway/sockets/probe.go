package sockets

import (
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/wire"
)

const probeEvery = 3 * time.Second

// probe sees that a party's bound sockets are closed soon after their generation has ended. Only the next generation closes them, and
// if the clients only listen, nothing else would wake that. So a party whose actor has been silent calls it, with an event that does nothing.
type probe struct {
	timer timer.Timer
	heard bool // from the actor, since the timer was set
}

func (p *party) startProbing() {
	if p.probe.timer.Fire == nil {
		p.probe.timer.Fire = p.sendProbe
		p.probeLater()
	}
}

func (p *party) probeLater() {
	if !p.ended {
		p.probe.heard = false
		p.s.after(&p.probe.timer, probeEvery)
	}
}

func (p *party) sendProbe() {
	if p.probe.heard {
		p.probeLater()
		return
	}
	nobody := &wire.SocketEvent{Kind: wire.SocketEvent_CLOSE, Connection: p.name + "-0"}
	p.s.Call(request(p.key, p.id, nobody), func(*wire.Reply) { p.probeLater() })
}
