package sim

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// This file requires, of a seed with standbySeeds, that:
//
//   - An actor that awaits recovery is not run, moved or sent to a holder.
//   - A recovery ends with a state that some home has committed, and no datacenter that it had to ask has a newer one.
//   - The time that the actor is given is earlier than every answered write that it lacks.
//   - The state that it takes has every receipt of the last 30 s.
//   - Once faults stop, and with no call to prompt it, every actor is recovered, and every orphan that has a copy is adopted.

// generationsPerLife is the directory's, so that these checks need none of its code.
const generationsPerLife = 1_000_000_000

// receiptLife is for how long a copy that lacks a receipt may not be used.
const receiptLife = 30 * time.Second

// lossLife returns the life after the shard's last loss of data, or 0.
func (d *disk) lossLife() (life uint32) {
	var all wire.Losses
	d.record(lead.Losses, "", &all)
	for _, loss := range all.Losses {
		life = max(life, loss.Life)
	}
	return life
}

// unrecovered reports whether an actor of this disk's home has lost state, and has neither written nor been renumbered since.
func (d *disk) unrecovered(b *wire.Binding) bool {
	last, _ := d.Get(states.LastKey(b.Id))
	return d.precedesRecovery(b, states.ParseWritten(last))
}

func (d *disk) precedesRecovery(b *wire.Binding, n states.SaveNumber) bool {
	lives := uint64(max(d.lossLife(), b.HomeLife) - b.HomeLife)
	return (b.Adoption != nil || lives > 0) && !n.After(states.SaveNumber{Generation: b.Generation + lives*generationsPerLife})
}

// own returns a key's binding if the group is its actor's home, and otherwise nil.
func (g *group) own(key string) *wire.Binding {
	if b := g.data.binding(key); b.Live() && b.Home == g.dc.index && b.HomeLife >= g.data.firstLife(b.Home) {
		b = b.CloneVT()
		b.Key = key
		return b
	}
	return nil
}

// beganWithStandby reports whether the standby was on at the start. Turning it off then spares no actor its recovery.
func (w *world) beganWithStandby() bool {
	changes := w.standbySetting.changes
	return w.plan.standby.used && len(changes) > 0 && changes[0].madeAt == 0 && changes[0].settings.Of(namespace).On
}

// awaitsRecovery is false if the standby began as off. A node may then rightly take it never to have been on.
// Deleting a namespace turns its standby off.
func (g *group) awaitsRecovery(key string) bool {
	b := g.own(key)
	return g.w.beganWithStandby() && !g.w.deleted(key) && b != nil && g.data.unrecovered(b)
}

// inspectWithheld takes a frame that a leader sends.
func (t *term) inspectWithheld(body wire.Message) {
	g := t.group
	if !g.w.plan.standby.used || g.current != t || !g.intact() {
		return
	}
	switch m := body.(type) {
	case *wire.State:
		if g.awaitsRecovery(m.Key) && g.own(m.Key).Id == m.Id {
			g.w.failf("not recovered: %s runs %s", g.dc.name, m.Id)
		}
	case *wire.Copy:
		if g.awaitsRecovery(m.Binding.Key) {
			g.w.failf("not recovered: %s moves %s", g.dc.name, m.Binding.Id)
		}
	case *wire.Deltas:
		for _, d := range m.Deltas {
			b, n := g.own(d.Key), states.SaveNumber{Generation: d.Revision.GetGeneration(), Seq: d.Revision.GetSeq()}
			if b.GetId() == d.Id && b.Generation == d.Revision.GetArrival() && g.w.beganWithStandby() && g.data.precedesRecovery(b, n) && !tellsOfLoss(d) {
				g.w.failf("not recovered: %s sends {%v} of %s", g.dc.name, d.Revision, d.Id)
			}
		}
	}
}

// unrecoveredActor is one just before a commit that may end its recovery.
type unrecoveredActor struct {
	binding  *wire.Binding
	own      *wire.CopyRecord // stands for its state
	swapping bool
}

// beforeCommit lists the actors whose recovery a batch may end.
func (g *group) beforeCommit(batch kv.Batch) (actors []unrecoveredActor) {
	if !g.w.plan.standby.used || !changesCopies(batch) {
		return nil
	}
	for _, e := range g.data.table(lead.Bindings) {
		if b := g.own(e.key[1:]); b != nil && g.data.unrecovered(b) {
			own := &wire.CopyRecord{Revision: g.data.revision(b)}
			if last, _ := g.data.Get(states.LastKey(b.Id)); own.Revision != nil {
				own.Traits = &wire.CopyTraits{Written: states.ParseWritten(last).Revision(b)}
			}
			actors = append(actors, unrecoveredActor{b, own, g.data.swapping(b.Key)})
		}
	}
	return actors
}

// inspectRecoveries follows that commit.
func (g *group) inspectRecoveries(actors []unrecoveredActor) {
	for _, a := range actors {
		if b := a.binding; g.own(b.Key).GetVersion() == b.Version && !g.data.unrecovered(b) && !g.replacedByFailover(b) && !g.w.deleted(b.Key) {
			g.inspectRecovery(b, a.own)
		} else if a.swapping {
			g.inspectEarlierRecovery(b)
		}
	}
}

// inspectEarlierRecovery is for a swap that a later loss has overtaken. Its end leaves the actor unrecovered, with the time of its copy.
func (g *group) inspectEarlierRecovery(b *wire.Binding) {
	note := recordOf[wire.Restoration](g.data, lead.States, statePrefix(b)+wire.RestorationKey)
	if mark, marked := g.data.Get([]byte(string(lead.States) + statePrefix(b) + wire.OlderKey)); marked && note.GetRecoveredFrom() != nil {
		g.w.inspectRecoveredTime(b, note.RecoveredFrom, g.data.contents(states.Of(b)), lead.ParseNumber(mark))
	}
}

func (g *group) inspectRecovery(b *wire.Binding, had *wire.CopyRecord) {
	w, own, best := g.w, had.Revision, had
	for _, dc := range w.datacenters {
		if g.failoverSpares(b, dc) {
			continue // it may have writes that were never answered. requireWritesUntil sees to the rest
		}
		r := dc.groups[g.shard].data.copyRecord(b.Key)
		if r.HasState() && r.Id == b.Id && !dc.damaged && r.CompareAge(best) > 0 && len(w.revisions[revisedAt(b.Id, r.Revision)]) > 0 {
			best = r
		}
	}
	newest := best.Revision
	var note wire.Restoration
	g.data.record(lead.States, statePrefix(b)+wire.RestorationKey, &note)
	if !note.NewestCopy && note.RecoveredFrom == nil || g.data.revision(b) == nil {
		if best != had && w.beganWithStandby() {
			w.failf("not recovered: %s goes on with {%v} of %s, though some datacenter has {%v}", g.dc.name, own, b.Id, newest)
		}
		return
	}
	if w.admin.adopted == nil {
		w.admin.adopted = map[string]bool{}
	}
	// A declaration accepts the loss of that home, and no later loss.
	declared := b.Adoption != nil && (!b.Adoption.Undeclared || b.Adoption.HomeLife < g.data.firstLife(b.Adoption.Home))
	w.admin.adopted[b.Id] = (declared || w.admin.adopted[b.Id]) && g.data.lossLife() <= b.HomeLife
	taken := cmp.Or(note.RecoveredFrom, own)
	if taken.Compare(newest) < 0 || best != had && taken.Compare(own) == 0 {
		w.failf("not recovered: %s takes {%v} of %s, though some datacenter has {%v}", g.dc.name, taken, b.Id, newest)
	}
	mark, marked := g.data.Get([]byte(string(lead.States) + statePrefix(b) + wire.OlderKey))
	state := withoutMark(slices.DeleteFunc(g.data.contents(states.Of(b)), func(e entry) bool { return !states.CopiedFor(b, []byte(e.key)) }))
	want := withoutMark(w.revisions[revisedAt(b.Id, taken)])
	if w.failovers.used && marked { // its copy has connections, and the hook for lost state stands for their close hooks
		state, want = withoutConnections(state), withoutConnections(want)
	}
	if b.Adoption.GetFailoverLease() != 0 && len(w.revisions[revisedAt(b.Id, taken)]) == 0 { // an age says that it has lost nothing
		state = slices.DeleteFunc(state, isAge)
	} else if b.Adoption.GetFailoverLease() != 0 && !slices.ContainsFunc(want, isAge) && (!marked || slices.ContainsFunc(state, isAge)) {
		aged := &disk{want} // and a complete copy must get one, since its actor may delete all else
		aged.write(kv.Put, []byte{wire.AgeKey}, make([]byte, 8))
		want = aged.entries
	}
	if difference := w.comparable(b.Id, taken, state).differs(w.comparable(b.Id, taken, want)); difference != "" {
		w.failf("wrong recovery: %s takes {%v} of %s, and %s", g.dc.name, taken, b.Id, difference)
	}
	if taken.Compare(own) != 0 {
		w.note("sim: a recovery took a copy")
		g.inspectReceipts(b, taken, state)
		if !marked && b.Adoption.GetFailoverLease() != 0 {
			w.note("sim: a failover took a complete copy")
			w.operator.forgetRestoresAfter(b.Id, taken)
			w.requireWritesUntil(b, taken, state, w.now)
			return
		}
		w.inspectRecoveredTime(b, taken, state, lead.ParseNumber(mark))
	}
}

func isAge(e entry) bool { return e.key == string(wire.AgeKey) }

func withoutMark(state contents) contents {
	return slices.DeleteFunc(slices.Clone(state), func(e entry) bool { return e.key == wire.OlderKey })
}

// inspectRecoveredTime goes by when a host let each result go, which is before its caller had it.
func (w *world) inspectRecoveredTime(b *wire.Binding, taken *wire.Revision, state contents, mark uint64) {
	if w.operator != nil {
		w.operator.lossTimes[int64(mark)] = true
	}
	if w.alarms.on { // wall clocks are wrong
		return
	}
	w.requireWritesUntil(b, taken, state, time.UnixMilli(int64(mark)).Sub(genesis))
}

func (w *world) requireWritesUntil(b *wire.Binding, taken *wire.Revision, state contents, asOf time.Duration) {
	stored, _ := (&disk{state}).handlersValue("", counterKey)
	for _, e := range w.executions {
		madeBySave := taken.Seq < states.AfterSaves
		lacks := e.Generation > taken.Generation || e.Generation == taken.Generation && madeBySave && e.Wrote > parseResult(stored).count
		if e.ID == check.IDOf(b.Id) && !e.Released && e.Wrote > 0 && lacks && b.Adoption.GetFailoverLease() != 0 {
			w.ops[e.Op].savedBy = "" // a failover has dropped that Save, of which nobody was told
		}
		if e.ID == check.IDOf(b.Id) && e.Released && e.Wrote > 0 && lacks && e.End < asOf {
			w.failf("wrong time: %s is recovered as of %v, without the count %d that generation %d answered at %v", b.Id, asOf, e.Wrote, e.Generation, e.End)
		}
	}
}

// awaitRecoveries comes once faults have stopped.
func (w *world) awaitRecoveries(alive []*datacenter) {
	if !w.standbyOn() {
		return
	}
	w.awaitRejoins(alive)
	w.await(receiptLife+2*recoveryTime, "not recovered", func() string {
		for _, dc := range alive {
			for _, g := range dc.groups {
				for _, e := range g.data.table(lead.Bindings) {
					key := e.key[1:]
					if b := g.own(key); b != nil && g.data.unrecovered(b) && !g.ranWithNoStandby(b) {
						return dc.name + " does not recover " + key
					}
					if b := g.data.binding(key); b.Live() && b.HomeLife < g.data.firstLife(b.Home) && g.data.copyRecord(key).HasState() {
						return dc.name + " does not adopt " + key
					}
				}
			}
		}
		return ""
	})
}

// ranWithNoStandby reports whether an actor has been woken since its loss, which it may be only if the standby had never been on.
func (g *group) ranWithNoStandby(b *wire.Binding) bool {
	var (
		p   wire.Placement
		all wire.Losses
	)
	g.data.record(lead.Placements, b.Key, &p)
	g.data.record(lead.Losses, "", &all)
	return !g.w.beganWithStandby() && int(p.LastLoss) == len(all.Losses) && !g.data.precedesRecovery(b, states.SaveNumber{Generation: p.Generation})
}
