package residency

import (
	"time"

	"berth.dev/berth/internal/base/timer"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A home may hear a listed datacenter only through one that is outside the list, and so relays no state. A move would stop its
// actor until it timed out, in every pass. So a move begins only once a frame that is relayed as state is has got through.

// An answer counts for probeLife, and a question is waited for as long.
const probeLife = 2 * time.Second

// path is the way to a datacenter for the state of the namespaces that have one list.
type path struct {
	to     wire.DC
	within wire.Within
}

type probe struct {
	openUntil time.Duration
	askedAt   time.Duration // when the first question since the last answer was sent, or 0
	againAt   time.Duration
	waiting   []func(open bool) // as many as the home has changes
	giveUp    timer.Timer
}

// probes has one entry for each list and target that this leader has tried.
type probes map[path]*probe

// check reports whether a path is known to be open, and if not, whether an answer may yet come.
func (all probes) check(t *lead.Term, way path) (open, pending bool) {
	p := all[way]
	if p == nil {
		p = new(probe)
		all[way] = p
	}
	if t.Now >= p.againAt {
		if p.againAt = t.Now + shortestPause; p.askedAt == 0 {
			p.askedAt = t.Now
		}
		t.SendNow(wire.LeaderAddr(way.to), &wire.ListProbe{Datacenters: uint32(way.within)})
	}
	open = t.Now < p.openUntil
	return open, !open && t.Now < p.askedAt+probeLife
}

// OnProbe answers another datacenter's probe, or takes the answer to one.
func (k *Keeper) OnProbe(from wire.DC, m *wire.ListProbe) {
	if !m.Answered {
		k.t.SendNow(wire.LeaderAddr(from), &wire.ListProbe{Datacenters: m.Datacenters, Answered: true})
	} else if p := k.probes[path{from, wire.Within(m.Datacenters)}]; p != nil {
		p.openUntil, p.askedAt = k.t.Now+probeLife, 0
		p.release(k.t, true)
	}
}

// OncePathIsKnown says, now or within probeLife, whether the state of namespaces with a list can get to a datacenter.
func (k *Keeper) OncePathIsKnown(to wire.DC, within wire.Within, then func(open bool)) {
	way := path{to, within}
	if open, _ := k.probes.check(k.t, way); open {
		then(true)
		return
	}
	p := k.probes[way]
	if p.waiting = append(p.waiting, then); len(p.waiting) == 1 {
		p.giveUp.Fire = func() { p.release(k.t, false) }
		k.t.Timers.Set(&p.giveUp, k.t.Now+probeLife)
	}
}

func (p *probe) release(t *lead.Term, open bool) {
	waiting := p.waiting
	p.waiting = nil
	t.Timers.Stop(&p.giveUp)
	for _, then := range waiting {
		then(open)
		t.FlushIfFull()
	}
}
