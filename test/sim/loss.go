package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// These faults destroy data. They stay within what Berth promises to survive.

// mayDamage reports whether a datacenter may lose data now, and if so counts it as damaged.
func (w *world) mayDamage(victim *datacenter) bool {
	damaged := w.damaged().With(victim.index)
	may := !w.retired(victim) && damaged.Len() <= w.plan.tolerance() && w.ofAllVoters(func(voters quorum.Set) bool { return (damaged & voters).Len() <= survivable(voters) })
	victim.damaged = victim.damaged || may
	return may
}

// damaged returns the datacenters that have lost data, and have yet to make up for that.
func (w *world) damaged() (damaged quorum.Set) {
	for _, dc := range w.datacenters {
		if dc.damaged = dc.damaged && !dc.sound(); dc.damaged {
			damaged = damaged.With(dc.index)
		}
	}
	return damaged
}

// sound reports whether a datacenter is a full voter on every version of every key.
func (dc *datacenter) sound() bool {
	return dc.storesReady() && !slices.ContainsFunc(dc.groups, func(g *group) bool { return !g.intact() || g.data.unsure() })
}

func (w *world) wipe(victim *process) {
	if w.plan.realStore {
		w.wipeAllDisks(victim.dc)
	} else if dc := victim.dc; w.mayDamage(dc) {
		w.note("sim: wiped a datacenter")
		w.expectHold()
		w.replaceDisks(check.Wipe, dc, slices.Repeat([]durable{{data: new(disk)}}, len(dc.groups)))
	}
}

func (w *world) rollBack(victim *process) {
	if w.plan.realStore {
		w.damageSomeDisks(victim)
		return
	}
	dc := victim.dc
	var old []durable
	for _, g := range dc.groups {
		old = append(old, g.snapshot())
	}
	losses := len(dc.losses)
	w.after(w.spread(8*time.Second), func() {
		if w.turmoil && len(dc.losses) == losses && (w.plan.hostsWitness || w.witnessed(dc, old)) && w.mayDamage(dc) {
			w.note("sim: rolled a datacenter back")
			w.replaceDisks(check.Rollback, dc, old)
		}
	})
}

// witnessed reports whether other datacenters can tell that a datacenter has come further than its old disks.
// A rollback that nobody can tell from a restart is beyond any system that serves while it is cut off.
func (w *world) witnessed(victim *datacenter, old []durable) bool {
	return !slices.ContainsFunc(victim.groups, func(g *group) bool { return !g.witnessed(old[g.shard].data) })
}

func (g *group) witnessed(old *disk) bool {
	witnesses := 0
	for _, dc := range g.w.datacenters {
		if dc != g.dc && dc.groups[g.shard].data.seat(g.dc.index).GetBeat() > old.seat(g.dc.index).GetBeat() {
			witnesses++
		}
	}
	return witnesses >= g.w.plan.tolerance() // all but one may lose their own data
}

// replaceDisks leaves the hosts running. Of three nodes it may leave one running too.
func (w *world) replaceDisks(kind check.FaultKind, dc *datacenter, with []durable) {
	w.logf("FAULT %s of %s", kind, dc.name)
	spared := -1
	if len(dc.nodes) > 1 && w.oneIn(2) {
		spared = w.IntN(len(dc.nodes))
	}
	for i, n := range dc.nodes {
		if i != spared {
			n.kill()
		}
	}
	for shard, g := range dc.groups {
		g.replace(with[shard])
	}
	w.inflictAWhile(check.Fault{Kind: kind, In: dc.set(), Nodes: len(dc.nodes)}, func() { w.startAll(dc) })
}

// loss is a datacenter that is gone with its disks, and an operator's efforts to declare it lost.
type loss struct {
	record   check.Fault
	declared int           // shards
	asking   int           // requests under way
	quietAt  time.Duration // when no request that is over can still take effect
	givenUp  bool
}

func (w *world) lose(victim *process) {
	dc := victim.dc
	if !w.mayDamage(dc) {
		return
	}
	l := w.destroy(dc)
	for _, g := range dc.groups {
		if !w.plan.realStore {
			g.replace(durable{data: new(disk)})
		}
		w.after(w.upTo(4*time.Second), func() { w.declare(dc, l, g.shard) })
	}
	if w.oneIn(2) {
		w.after(w.upTo(8*time.Second), func() {
			if w.turmoil {
				w.refill(dc)
			}
		})
	}
}

// destroy ends a datacenter's processes, and empties its nodes' disks.
func (w *world) destroy(dc *datacenter) *loss {
	l := &loss{record: check.Fault{Kind: check.Lose, In: dc.set(), Start: w.now, End: check.Forever, Nodes: len(dc.nodes), AllHosts: true}}
	dc.loss, dc.losses = l, append(dc.losses, l)
	for _, p := range dc.processes() {
		p.powerOff()
	}
	dc.wipeMachines(w.now)
	return l
}

// declare asks one datacenter after another to declare a shard lost. The same one that has checked that is asked to save it.
func (w *world) declare(dc *datacenter, l *loss, shard wire.Shard) {
	if !l.givenUp {
		w.declareAt(pick(w, w.datacenters...), dc, l, shard, 0)
	}
}

func (w *world) declareAt(asked, dc *datacenter, l *loss, shard wire.Shard, firstLife uint32) {
	l.asking++
	request := &wire.Request{Op: wire.Op_DECLARE_LOST, Home: dc.name, FirstLife: firstLife}
	asked.client.submitOnce(shard, request, wire.MaxTimeout, func(reply *wire.Reply) {
		lingers := wire.MaxFrameAge
		if reply.Error.GetCode() == wire.CodeTimeout {
			lingers += wire.MaxTimeout // its gateway may be going on
		}
		l.asking, l.quietAt = l.asking-1, max(l.quietAt, w.now+lingers)
		if reply.Error != nil {
			w.after(w.upTo(time.Second), func() { w.declare(dc, l, shard) })
		} else if firstLife == 0 {
			w.declareAt(asked, dc, l, shard, reply.FirstLife)
		} else if l.declared++; l.declared == len(dc.groups) {
			w.logf("FAULT %s is declared lost", dc.name)
			w.note("sim: declared a datacenter lost")
			l.record.End = w.now
		}
	})
}

// refill puts a new, empty datacenter in a lost one's seat, whether or not the declaration went through.
// The operator vouched that the seat was off, so it waits until no request that says so can still be about.
func (w *world) refill(dc *datacenter) {
	l := dc.loss
	if l == nil || l.givenUp || w.retired(dc) {
		return
	}
	l.givenUp = true
	var wait func()
	wait = func() {
		if l.asking > 0 || w.now < l.quietAt {
			w.after(raftTick, wait)
			return
		}
		if w.retired(dc) { // it has no seat left to fill, so the operator goes back to declaring it lost
			l.givenUp = false
			if l.declared < len(dc.groups) {
				l.declared = 0
				for _, g := range dc.groups {
					w.declare(dc, l, g.shard)
				}
			}
			return
		}
		w.logf("FAULT a new datacenter takes the seat of %s", dc.name)
		w.note("sim: filled a lost seat")
		w.expectHold() // as after a wipe: its first refusal may leave before its disks show the hold
		dc.loss = nil
		w.startAll(dc)
	}
	wait()
}
