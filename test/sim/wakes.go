package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// In a seed that has wakeSeeds, actors sleep between most calls, and leaders are often deposed just as they have started a
// reservation. The next leader then cannot tell from its disks that the actor is running. Other seeds keep their course.
const wakeSeeds = 1 << 52

func (w *world) planWakes() {
	const ms = time.Millisecond
	w.deposesAtWakes = true
	w.plan.hosts, w.plan.commitTime = 2+w.IntN(2), pick(w, 5*ms, 30*ms)
	w.plan.opGap, w.plan.sleepAfter = pick(w, 60*ms, 150*ms), pick(w, 50*ms, 50*ms, 300*ms)
	w.plan.keys = 2 + w.IntN(7)
	if !w.plan.hostsWitness { // a host that stops suiting makes a later leader withdraw its reservations
		w.plan.faults, w.plan.faultGap = append(w.plan.faults, named("depose", "drain", "pause")...), time.Second
	}
}

// activation is one generation of an actor, in one session of a host.
type activation struct {
	id                  string
	generation, session uint64
}

// activations is what a group's leaders have started, whether or not any disk knows of it.
type activations struct {
	started map[string][]activation // by key
	stopped map[activation]bool
}

func (a *activations) start(m *wire.State) {
	if a.started == nil {
		a.started = map[string][]activation{}
	}
	started := activation{m.Id, m.Generation, m.Session}
	if !slices.Contains(a.started[m.Key], started) {
		a.started[m.Key] = append(a.started[m.Key], started)
	}
}

func (a *activations) stop(m *wire.Stopped) {
	if a.stopped == nil {
		a.stopped = map[activation]bool{}
	}
	a.stopped[activation{m.Id, m.Generation, m.Session}] = true
}

// inspectPlacement requires that a placement replaces no generation that may be running: its host must have said that it
// stopped, or have lost its session. Otherwise it would take a call at the wrong moment to show the second copy.
func (g *group) inspectPlacement(key string, value []byte) {
	if !g.intact() {
		return
	}
	var p wire.Placement
	lead.Decode(value, &p)
	for _, a := range g.activations.started[key] {
		kept := a.generation == p.Generation && a.session == p.Session
		if !kept && !g.outlivedLease(a.id, a.generation) && !g.activations.stopped[a] && g.data.record(lead.Sessions, lead.Number(a.session), new(wire.Session)) {
			g.w.failf("two copies: %s commits {%v} for %s, whose generation %d may still run", g.dc.name, &p, a.id, a.generation)
		}
	}
}

// inspectState requires that a host is sent state only for a generation that some disk has placed. It then strikes,
// if the disks still show that generation as only reserved.
func (t *term) inspectState(m *wire.State) {
	g, w := t.group, t.group.w
	g.activations.start(m)
	var p wire.Placement
	g.data.record(lead.Placements, m.Key, &p)
	if g.intact() && p.ReservedIn > m.Term && p.Generation == m.Generation && p.Session == m.Session && g.data.binding(m.Key).GetId() == m.Id {
		w.failf("two copies: %s starts generation %d of %s, which a later leader has reserved and may replace", t.leader.node.name, m.Generation, m.Id)
	}
	if g.current != t || !g.intact() || w.plan.realStore {
		return
	}
	if b := g.data.binding(m.Key); b.Live() && b.Id == m.Id && b.Home == g.dc.index && p.Generation < m.Generation {
		w.failf("woken before it was placed: %s sends generation %d of %s, whose disks have %d", t.leader.node.name, m.Generation, m.Id, p.Generation)
	}
	if p.ReservedIn == 0 || p.Generation != m.Generation {
		return
	}
	w.note("sim: woke an actor with no commit")
	if !w.deposesAtWakes || !w.striking() || !w.oneIn(4) {
		return
	}
	w.after(w.upTo(2*localDelay), func() {
		if g.current != t || !w.striking() {
			return
		}
		w.logf("FAULT depose, at the wake of %s", m.Id)
		g.elect()
		f := w.inflict(check.Fault{Kind: check.Pause, In: g.dc.set(), Nodes: 1}, func() {})
		w.after(longestDenial, func() { w.end(f) })
	})
}
