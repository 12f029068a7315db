package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// retirementSeeds is the bit of a seed whose operator retires a datacenter amid the faults, while it adds others and changes
// the voters. It needs growthSeeds. The datacenter may be lost meanwhile, and may go on running afterwards.
// No shard may retire one that has a vote, or an actor that is no orphan, or give it either afterwards.
// Once faults stop, the retirement must end.
const retirementSeeds = 1 << 62

// retirement is that operator. The datacenter is the evacuation's.
type retirement struct {
	used     bool
	decided  map[wire.Shard]*wire.Retirement
	declared bool        // see declareIfForgotten
	running  *datacenter // some shard has retired it, and its machines have yet to be switched off
}

func (w *world) troubleRetirement() {
	r, e := &w.retirement, &w.evacuation
	if r.used = r.used && w.growth.used && !e.used; !r.used {
		return
	}
	r.decided, e.decided, w.residency.moves = map[wire.Shard]*wire.Retirement{}, map[wire.Shard]*wire.Closure{}, map[revised]bool{}
	w.whileTurmoil(w.plan.length/4, func() {
		if e.dc == nil && w.growth.wanted == 0 && w.growth.abandoned == nil && len(w.datacenters) > 3 {
			e.dc, e.since = pick(w, w.datacenters...), w.now
			w.logf("the operator retires %s", e.dc.name)
			w.history.Run.Evacuations = []check.List{{DCs: ^e.dc.set(), From: e.since, Until: check.Forever}}
			w.every(2*pollEvery, w.pollRetirement)
		}
	})
}

// retiring returns the datacenter that the operator has begun to retire, if any.
func (w *world) retiring() quorum.Set {
	if !w.retirement.used || w.evacuation.dc == nil {
		return 0
	}
	return quorum.Of(w.evacuation.dc.index)
}

func (w *world) retired(dc *datacenter) bool {
	return w.retiring().Has(dc.index) && len(w.retirement.decided) > 0
}

// pollRetirement does as a node's admin and the command do.
func (w *world) pollRetirement() {
	r, g := &w.retirement, &w.growth
	votes := slices.ContainsFunc(w.voterSets(), func(voters quorum.Set) bool { return voters&w.retiring() != 0 })
	if w.followGrowth(); votes && g.wanted == 0 && !g.adding && len(g.joining) == 0 {
		w.drawVoters()
	}
	w.askForGrowth()
	w.declareIfForgotten()
	for _, group := range pick(w, w.datacenters...).groups {
		record := group.data.binding(closedKey).GetClosure()
		if record.GetLeaving() != 0 && (!w.readyToRetire() || group.shard == 0 && len(r.decided) < w.plan.shards-1) {
			continue
		}
		n, m := pick(w, group.dc.nodes...), &wire.Evacuate{Close: uint32(w.retiring()), Retire: true, Version: record.GetVersion()}
		n.do(func() {
			n.transmit(wire.Frame{From: n.addr, To: wire.LeaderAddr(group.dc.index), Shard: group.shard, Body: m})
		})
	}
}

// declareIfForgotten does as the command then tells the operator. The retired datacenter is switched off on the first disk's
// decision. If that disk is lost before any other has it, the shard is in the same place as if both datacenters had failed.
func (w *world) declareIfForgotten() {
	r, gone := &w.retirement, w.evacuation.dc
	if r.running != nil || r.declared || len(r.decided) < w.plan.shards {
		return
	}
	for shard := range wire.Shard(w.plan.shards) {
		known, emptied := false, false
		for _, dc := range w.datacenters {
			if data := dc.groups[shard].data; dc != gone {
				known = known || data.binding(closedKey).GetClosure().Retired() != 0
				emptied = emptied || data.progress().GetRejoining() && data.progress().GetLossWitnessed()
			}
		}
		if !known && emptied && !r.declared && gone.loss.declared >= len(gone.groups) {
			r.declared, gone.loss.declared = true, 0
			for _, g := range gone.groups {
				w.declare(gone, gone.loss, g.shard)
			}
		}
	}
}

// readyToRetire is true of one shard even if it is not, since a shard must check for itself. With several, the record could not
// show a datacenter that is retired in one and has actors in another.
func (w *world) readyToRetire() bool {
	dc := w.evacuation.dc
	lost := dc.loss != nil && dc.loss.declared >= len(dc.groups)
	return w.plan.shards == 1 || lost || w.retired(dc) || !slices.ContainsFunc(dc.groups, func(g *group) bool {
		return w.evacuation.decided[g.shard].GetEmptied() == 0 || w.lastVoters(g.shard).All().Has(dc.index)
	})
}

func (w *world) lastVoters(shard wire.Shard) quorum.Voters {
	voters := w.cluster.FoundingVoters()
	for v := (version{shard, votersKey, 1}); w.decided[v] != nil; v.number++ {
		voting := w.decided[v].Roster.Voting
		voters = quorum.Voters{Present: quorum.Set(voting.Voters), Next: quorum.Set(voting.Next)}
	}
	return voters
}

// inspectRetirement is given each decision when it first commits.
func (w *world) inspectRetirement(g *group, b *wire.Binding) {
	r, dc := &w.retirement, w.evacuation.dc
	if b.Closure.Retired() != 0 && r.decided[g.shard] == nil {
		if r.decided[g.shard] = b.Closure.Retirements[0]; len(r.decided) == 1 {
			w.after(1, func() { w.takeOut(dc) })
		}
	}
	decided := r.decided[g.shard]
	if decided == nil {
		return
	}
	if w.lastVoters(g.shard).All().Has(dc.index) {
		w.failf("retired too soon: %s has a vote in shard %d", dc.name, g.shard)
	}
	there := func(b *wire.Binding) bool {
		return b.Live() && b.Home == dc.index && b.HomeLife >= decided.DeclaredLife
	}
	if there(b) || slices.ContainsFunc(w.keys, func(k *key) bool { return k.shard == g.shard && there(w.latest[k.name]) }) {
		w.failf("retired too soon: %s is a home in shard %d", dc.name, g.shard)
	}
}

// takeOut has the record count a datacenter as lost from now on. Its machines run for a while yet.
func (w *world) takeOut(dc *datacenter) {
	w.logf("FAULT %s is retired", dc.name)
	if dc.loss != nil {
		w.note("sim: retired a datacenter that was lost")
		return
	}
	w.note("sim: retired a datacenter")
	dc.loss = &loss{declared: len(dc.groups), record: check.Fault{Kind: check.Lose, In: dc.set(), Start: w.now, End: w.now, Nodes: len(dc.nodes), AllHosts: true}}
	dc.losses = append(dc.losses, dc.loss)
	w.retirement.running = dc
	w.every(w.upTo(8*time.Second), func() {
		if w.retirement.running != nil && len(w.retirement.decided) == w.plan.shards {
			w.retirement.running = nil
			for _, p := range dc.processes() {
				p.powerOff()
			}
		}
	})
}

func (w *world) finishRetirement() {
	if w.retiring() == 0 {
		return
	}
	w.await(4*recoveryTime, "not retired", func() string {
		for _, dc := range w.datacenters {
			if !w.retiring().Has(dc.index) {
				w.refill(dc)
			}
		}
		running := slices.ContainsFunc(w.evacuation.dc.processes(), func(p *process) bool { return p.state != dead })
		if running || len(w.retirement.decided) < w.plan.shards {
			return w.evacuation.dc.name + " is still there"
		}
		return ""
	})
}
