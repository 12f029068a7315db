package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// This file requires, of a seed with standbySeeds, that:
//
//   - A revision names one state, and is sent only once it has committed at its home.
//   - After every commit, each copy is exactly the state that its revision names, less the entries that are never copied.
//     So is each copy that has been set aside, and the entries that a recovery is given at once.
//   - A holder has no entries that none of its records names, and no record of an actor that it knows to have ended.
//   - Once faults stop, and with no call to prompt them, each standby catches up, its watermark moves on, and every spare
//     copy is released. If the standby is off, every copy is released.

// revised is one revision of one actor.
type revised struct {
	id                       string
	arrival, generation, seq uint64
}

func revisedAt(id string, r *wire.Revision) revised {
	return revised{id, r.GetArrival(), r.GetGeneration(), r.GetSeq()}
}

// contents is a state's entries in order, under their own keys.
type contents []entry

func (d *disk) contents(c states.Copy) (all contents) {
	from, to := c.Span()
	start, end := d.span(string(from), string(to))
	all = slices.Grow(all, end-start)
	for _, e := range d.entries[start:end] {
		all = append(all, entry{key: e.key[len(from):], value: e.value})
	}
	return all
}

// revision returns that of the state that a home has of its own actor, or nil if it has none.
func (d *disk) revision(b *wire.Binding) *wire.Revision {
	last, numbered := d.Get(states.LastKey(b.Id))
	if d.partial(statePrefix(b)) || !numbered && d.blank(statePrefix(b)) {
		return nil
	}
	return states.ParseNumber(last).Revision(b)
}

// swapping reports whether a key's state is whole where it was staged, and is being copied into place.
func (d *disk) swapping(key string) bool {
	return recordOf[wire.Swap](d, lead.Swaps, key).GetCommitted()
}

func (d *disk) copyRecord(key string) *wire.CopyRecord {
	return recordOf[wire.CopyRecord](d, lead.Copies, key)
}

// copyContents returns the entries of a record's copy, as they will be once any journal has been written over them.
func (d *disk) copyContents(r *wire.CopyRecord) contents {
	held := &disk{d.contents(states.Copy{ID: r.Id, Number: r.Copy})}
	if kv.Batch(r.Inlined).Each(held.write) != nil {
		panic("a copy's record has malformed entries")
	}
	if r.Transfer.GetApplying() {
		for _, e := range d.contents(states.Copy{ID: r.Id, Number: r.Transfer.Copy}) {
			held.write(map[byte]kv.Op{0: kv.Delete, 1: kv.Put}[e.value[0]], []byte(e.key), e.value[1:])
		}
	}
	return held.entries
}

// differs names an entry in which a copy differs from a state. It may lack a slot of brief receipts, but not have another.
func (c contents) differs(state contents) string {
	if slices.EqualFunc(c, state, func(a, b entry) bool { return a.key == b.key && bytes.Equal(a.value, b.value) }) {
		return ""
	}
	want, got := &disk{state}, &disk{c}
	for _, e := range c {
		if i, found := want.find(e.key); !found || !bytes.Equal(state[i].value, e.value) {
			return fmt.Sprintf("has %.40q as %.40q, which that state has not", e.key, e.value)
		}
	}
	for _, e := range state {
		if _, found := got.find(e.key); !found && !e.brief() {
			return fmt.Sprintf("lacks %.40q", e.key)
		}
	}
	return ""
}

// inspectCopies follows each commit.
func (g *group) inspectCopies(b kv.Batch) {
	if !g.w.plan.standby.used || !changesCopies(b) {
		return
	}
	g.inspectResidency()
	named := map[states.Copy]bool{}
	for _, e := range g.data.table(lead.Bindings) {
		if b := g.data.binding(e.key[1:]); b.Live() && b.Home == g.dc.index {
			named[states.Of(b)] = true
			g.noteRevision(b, g.data.revision(b), states.Of(b))
		}
	}
	for _, e := range g.data.table(lead.Copies) {
		g.inspectCopy(e.key[1:], g.data.copyRecord(e.key[1:]), named)
	}
	g.inspectIndex()
	for _, e := range g.data.table(lead.Arrivals) {
		var arrival wire.Arrival
		lead.Decode(e.value, &arrival)
		named[states.Copy{ID: arrival.Id, Number: arrival.Generation}] = true
	}
	for _, e := range g.data.table(lead.Swaps) {
		if b := g.data.binding(e.key[1:]); b.Live() && b.Home == g.dc.index {
			named[states.StagedFor(b)] = true
			if swap := recordOf[wire.Swap](g.data, lead.Swaps, e.key[1:]); swap.Committed { // it must end as that, in place or as a copy
				last, _ := g.data.Get(states.LastKey(b.Id))
				g.noteRevision(b, states.ParseNumber(last).Next(swap.Generation).Revision(b), states.StagedFor(b))
			}
		}
	}
	for _, e := range g.data.table(lead.Remains) {
		var remains wire.Remains
		lead.Decode(e.value, &remains)
		named[states.Copy{ID: remains.Id, Number: remains.Copy}] = true
	}
	for _, e := range g.data.table(lead.States) {
		if c := copyOfKey([]byte(e.key)); !named[c] {
			g.w.failf("leak: %s keeps %q, which nothing names", g.dc.name, e.key)
		}
	}
}

// inspectIndex requires that the index of copies has nothing but their records' entries, and all of those once it is whole.
func (g *group) inspectIndex() {
	missing := map[string]bool{}
	for _, e := range g.data.table(lead.Copies) {
		missing[standby.IndexKey(e.key[1:], g.data.copyRecord(e.key[1:]))] = true
	}
	for _, e := range g.data.table(lead.CopyIndex) {
		if !missing[e.key[1:]] {
			g.w.failf("wrong index: %s has %q, which is no record's entry", g.dc.name, e.key)
		}
		delete(missing, e.key[1:])
	}
	if state, _ := g.data.Get([]byte(string(lead.Progress) + standby.IndexedKey)); len(missing) > 0 && string(state) == standby.IndexWhole {
		g.w.failf("wrong index: %s lacks %q", g.dc.name, slices.Sorted(maps.Keys(missing)))
	}
}

func copyOfKey(key []byte) states.Copy {
	return states.Copy{ID: states.ActorOfKey(key), Number: lead.ParseNumber(key[1+wire.IDLength:])}
}

// inCopy reports whether a key of the store is among the entries that a home has sent to a holder.
func inCopy(key []byte) bool {
	return lead.Table(key[0]) == lead.States && len(key) >= 1+states.PrefixLength && copyOfKey(key).Number >= 1<<63
}

func changesCopies(b kv.Batch) (changes bool) {
	_ = b.Each(func(_ kv.Op, key, _ []byte) { // it has been applied, so it is well formed
		changes = changes || slices.Contains([]lead.Table{lead.States, lead.LastSaves, lead.Copies, lead.Bindings}, lead.Table(key[0]))
	})
	return changes
}

// noteRevision remembers the state that a home has committed.
func (g *group) noteRevision(b *wire.Binding, revision *wire.Revision, c states.Copy) {
	if revision == nil {
		return
	}
	state := slices.DeleteFunc(g.data.contents(c), func(e entry) bool { return !states.CopiedFor(b, []byte(e.key)) })
	state = g.w.comparable(b.Id, revision, state)
	at := revisedAt(b.Id, revision)
	if earlier, known := g.w.revisions[at]; !known {
		g.w.revisions[at] = state
		g.w.noteReceipts(b.Id, state)
	} else if difference := state.differs(g.w.comparable(b.Id, revision, earlier)); difference != "" {
		g.w.failf("one revision, two states: %s has {%v} of %s again, but now %s", g.dc.name, revision, b.Id, difference)
	}
}

func (g *group) inspectCopy(key string, r *wire.CopyRecord, named map[states.Copy]bool) {
	if b := g.data.binding(key); !b.Live() || b.Id != r.Id {
		g.w.failf("leak: %s keeps a copy of %s, and knows that it has ended", g.dc.name, r.Id)
	}
	if r.HasState() {
		named[states.Copy{ID: r.Id, Number: r.Copy}] = true
		held := g.data.copyContents(r)
		g.noteKeptState(r, held)
		g.inspectExact(r.Id, r.Revision, held)
		g.inspectLastWrite(r, held)
		var due uint64
		if value, _ := (&disk{held}).Get([]byte(wire.DueKey)); len(value) == 8 {
			due = lead.ParseNumber(value)
		}
		if due != r.Due {
			g.w.failf("wrong copy: %s notes %d as when %s is due, and its copy says %d", g.dc.name, r.Due, r.Id, due)
		}
	}
	if r.Transfer != nil {
		named[states.Copy{ID: r.Id, Number: r.Transfer.Copy}] = true
	}
	for _, old := range r.SetAside {
		c := states.Copy{ID: r.Id, Number: old.Copy}
		if named[c] = true; !old.Partial { // no salvage reads that, and its home still has the whole
			g.inspectExact(r.Id, old.Revision, g.data.contents(c))
		}
	}
}

// inspectLastWrite requires that a copy which ranks as an earlier state has no later write.
func (g *group) inspectLastWrite(r *wire.CopyRecord, held contents) {
	if written := r.Traits.GetWritten(); written != nil {
		was, _ := (&disk{g.w.revisions[revisedAt(r.Id, written)]}).handlersValue("", counterKey)
		if is, _ := (&disk{held}).handlersValue("", counterKey); !bytes.Equal(was, is) {
			g.w.failf("wrong copy: %s ranks {%v} of %s as {%v}, and it has been written since", g.dc.name, r.Revision, r.Id, written)
		}
	}
}

func (g *group) inspectExact(id string, revision *wire.Revision, held contents) {
	held = g.w.comparable(id, revision, held)
	state, committed := g.w.revisions[revisedAt(id, revision)]
	if beforeAnySave := revision.Compare(new(wire.Revision)) == 0; !committed && !beforeAnySave {
		g.w.failf("wrong copy: %s has {%v} of %s, which no home has committed", g.dc.name, revision, id)
	}
	if difference := held.differs(g.w.comparable(id, revision, state)); difference != "" {
		g.w.failf("wrong copy: %s has {%v} of %s, and %s", g.dc.name, revision, id, difference)
	}
}

// tellsOfLoss reports whether a delta neither names nor carries any state.
func tellsOfLoss(d *wire.Delta) bool { return states.IsLost(d.Revision) && len(d.Entries) == 0 }

// inspectStandbyFrame returns the bindings that a frame tells of.
func (g *group) inspectStandbyFrame(body wire.Message) (told []*wire.Binding) {
	switch m := body.(type) {
	case *wire.Deltas:
		for _, d := range m.Deltas {
			erased := g.w.deleted(d.Key) && !g.data.binding(d.Key).Live() // perhaps by the very commit that saved it
			if _, committed := g.w.revisions[revisedAt(d.Id, d.Revision)]; !committed && !d.More && !tellsOfLoss(d) && !erased {
				g.w.failf("told before it was durable: %s sends {%v} of %s", g.dc.name, d.Revision, d.Id)
			}
			if d.Binding != nil {
				told = append(told, d.Binding.CloneVT())
				told[len(told)-1].Key = d.Key
			}
		}
	case *wire.FindCopy:
		for _, q := range m.Queries {
			told = append(told, q.Binding)
		}
	case *wire.FoundCopy:
		for _, found := range m.Found {
			var held contents
			for _, e := range found.Entries {
				held = append(held, entry{key: string(e.Key), value: e.Value})
			}
			if found.Inline {
				g.inspectExact(found.Record.Id, found.Record.Revision, held)
			}
		}
	}
	return told
}

// awaitCopies comes once faults have stopped. Actors may still be writing, so it asks only for what they had at its start.
func (w *world) awaitCopies(alive []*datacenter) {
	if !w.plan.standby.used || len(w.datacenters) == 1 {
		return
	}
	w.awaitRejoins(alive)
	began := map[*group]*disk{}
	for _, dc := range alive {
		for _, g := range dc.groups {
			began[g] = g.data.clone()
		}
	}
	w.await(2*recoveryTime, "not copied", func() string {
		for _, dc := range alive {
			for _, g := range dc.groups {
				if lacking := g.uncopied(began[g]); lacking != "" {
					return lacking
				}
			}
		}
		return ""
	})
}

// uncopied names something that is amiss with the copies of a home's actors, given what the home had earlier.
func (g *group) uncopied(earlier *disk) string {
	w := g.w
	if !w.standbyOn() {
		for _, e := range g.data.table(lead.Copies) {
			if r := g.data.copyRecord(e.key[1:]); r.HasState() || r.Transfer != nil {
				return fmt.Sprintf("%s keeps a copy of %s, though the standby is off: {%v}", g.dc.name, e.key[1:], r)
			}
		}
		return ""
	}
	if !w.residency.within.Allows(g.dc.index) { // it is to be home to nobody
		return ""
	}
	streams := g.streams()
	if len(streams) == 0 || w.datacenters[streams[0].Standby].loss != nil {
		return fmt.Sprintf("shard %d of %s has no standby", g.shard, g.dc.name)
	}
	standby := w.datacenters[streams[0].Standby]
	for _, key := range slices.Sorted(maps.Keys(w.latest)) {
		b := earlier.binding(key)
		if !b.Live() || w.deleted(key) || b.Home != g.dc.index || b.Version != w.latest[key].Version || b.HomeLife < g.data.firstLife(b.Home) || earlier.revision(b) == nil {
			continue
		}
		for _, dc := range w.datacenters {
			switch r := dc.groups[g.shard].data.copyRecord(key); {
			case dc == standby && (!r.HasState() || r.Revision.Compare(earlier.revision(b)) < 0):
				return fmt.Sprintf("%s has {%v} of %s, and its standby %s has {%v}", g.dc.name, earlier.revision(b), key, dc.name, r)
			case dc != standby && dc.loss == nil && r.HasState():
				return fmt.Sprintf("%s keeps a spare copy of %s: {%v}", dc.name, key, r)
			}
		}
	}
	var coverage wire.Coverage
	standby.groups[g.shard].data.record(lead.Coverage, lead.Number(uint64(g.dc.index))+namespace, &coverage)
	current := func(c *wire.SeatWatermark) bool {
		mark := c.Watermark
		return mark.Stream == streams[0].Number && mark.Setting == w.standbyNow().Version && mark.Beat >= earlier.seat(g.dc.index).GetBeat()
	}
	if !slices.ContainsFunc(coverage.Watermarks, current) {
		return fmt.Sprintf("the watermark of shard %d of %s stands still at %s: {%v}", g.shard, g.dc.name, standby.name, &coverage)
	}
	return ""
}

// streams returns the shard's stream for the namespace's present list of datacenters, if it has one.
func (g *group) streams() []*wire.Stream {
	return slices.DeleteFunc(slices.Clone(g.data.progress().Streams), func(s *wire.Stream) bool { return wire.Within(s.Datacenters) != g.w.residency.within })
}
