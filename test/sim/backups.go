package sim

import (
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/ops/check"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// What is required of backups and restores, besides all the other promises:
//
//   - A backup has each actor that was in its datacenter when it began, even if that has moved since, from one moment, with all that was acknowledged before.
//   - A restore writes only for the key's live actor, in its home, while no host has it, and it has no state
//     or only what a loss or another restore left it, and has not written since.
//   - It never replaces a write that was made after its backup had ended, whatever the wall clocks say.
//   - No handler sees that state before the hook for lost state has, together with its backup's time; nor does an older host than wrote it.
//   - No actor that has lost everything is given to a host before a release. Under a hold by hand, nor is one with only what a loss left it.
//   - Once a restore has finished, each of its actors that lives has state.

// echoKey has the count too. It sorts before the ballast, and the count after.
const echoKey = "a"

type backedUp struct {
	id    string
	taken int64
}

func statePrefix(b *wire.Binding) string { return b.GetId() + lead.Number(b.GetGeneration()) }

// state returns the entries under a prefix, less the history.
func (d *disk) state(prefix string) []entry {
	prefix = string(lead.States) + prefix
	start, end := d.span(prefix+"\x00", prefix+"\xff")
	return d.entries[start:end]
}

func (d *disk) partial(prefix string) bool {
	var note wire.Restoration
	d.record(lead.States, prefix+wire.RestorationKey, &note)
	return note.Partial
}

// older reports whether state has been restored or marked as older, and no hook has yet heard of that.
func (d *disk) older(prefix string) bool {
	_, found := d.find(string(lead.States) + prefix + wire.OlderKey)
	return found
}

// leftByLoss reports whether such state is what a loss left, and not from a backup.
func (d *disk) leftByLoss(prefix string) bool {
	var note wire.Restoration
	d.record(lead.States, prefix+wire.RestorationKey, &note)
	return d.older(prefix) && note.Token == 0
}

func (d *disk) blank(prefix string) bool { return len(d.state(prefix)) == 0 || d.partial(prefix) }

// unreleased reports whether an actor has been through a loss, here or in an earlier home, that no operator has released.
func (d *disk) unreleased(b *wire.Binding) bool {
	var all wire.Losses
	d.record(lead.Losses, "", &all)
	hold, emptiedIn := d.binding("/hold"), d.progress().EmptyUntilLife
	return !hold.Releases(b.LostLives) || b.HomeLife < emptiedIn && !hold.Releases(wire.WithLife(nil, b.Home, emptiedIn)) ||
		slices.ContainsFunc(all.Losses, func(loss *wire.Loss) bool {
			return b.HomeLife < loss.Life && !hold.Releases(wire.WithLife(nil, b.Home, loss.FoundIn))
		})
}

// hasEmptiedActor reports whether a shard's disks have an actor that a loss has left with nothing, in this home or an earlier
// one, and that loss is not released.
func (g *group) hasEmptiedActor() bool {
	unreleased := func(dc *datacenter) bool {
		return !g.data.binding("/hold").Releases(wire.WithLife(nil, dc.index, dc.groups[g.shard].data.progress().LossReportedIn))
	}
	if !slices.ContainsFunc(g.w.datacenters, unreleased) {
		return false
	}
	for _, e := range g.data.table(lead.Bindings) {
		b := g.data.binding(e.key[1:])
		if !b.Live() || b.Home != g.dc.index || !g.data.blank(statePrefix(b)) {
			continue
		}
		lostEarlier := func(dc *datacenter) bool { return wire.OfDC(b.LeftAt, dc.index) != 0 && unreleased(dc) }
		if g.data.unreleased(b) || (b.StateLost || len(b.Stays) > 0) && slices.ContainsFunc(g.w.datacenters, lostEarlier) {
			return true
		}
	}
	return false
}

func (d *disk) holding(dc wire.DC) bool {
	progress := d.progress()
	return d.binding("/hold").GetHolds() || !d.binding("/hold").Releases(wire.WithLife(progress.FirstLives, dc, progress.EmptyUntilLife))
}

// mayLackReplicatedWrite reports whether, at some moment since a time, a home could not know that it had all of an actor's replicated
// writes. A backup must have every write that was acknowledged before it, so it can then only name the actor, and fail.
func (g *group) mayLackReplicatedWrite(k *key, b *wire.Binding, since time.Duration) bool {
	w := g.w
	w.noteRejoins()
	replicated := func(op *operation) bool { return op.key == k && op.Flags&(check.WantsReplicated|check.Replicated) != 0 }
	return (w.plan.standby.kindsWait || slices.ContainsFunc(w.ops, replicated)) && b.HomeLife < g.data.seat(g.dc.index).GetLife() &&
		max(w.operator.partialAt[g], w.operator.unsoundAt[g]) >= since
}

// expectBackup is called as one begins, and returns its check.
func (w *world) expectBackup(dc *datacenter) func(*wire.BackupHeader, []*wire.Bundle) {
	var began []*wire.Binding
	for _, k := range w.keys {
		began = append(began, dc.groups[k.shard].data.binding(k.name))
	}
	acknowledged := map[string]uint32{} // by actors that had never lost their state
	for _, op := range w.ops {
		if id := op.answeredBy; op.Answered != 0 && op.Kind == check.Call && op.Code == check.OK && !op.Has(check.Lost) {
			acknowledged[id] = max(acknowledged[id], op.Count)
		}
	}
	beganAt, inspectWork := w.now, w.expectWorkBackedUp()
	w.noteRejoins()
	return func(header *wire.BackupHeader, bundles []*wire.Bundle) {
		omitted, awaitsHolder := map[string]bool{}, map[string]bool{}
		for _, bundle := range bundles {
			for _, a := range bundle.Actors {
				w.inspectBackedUp(header, a, acknowledged[a.Id])
				inspectWork(a)
				delete(acknowledged, a.Id)
			}
			for _, o := range bundle.Omitted {
				omitted[o.Key], awaitsHolder[o.Key] = true, strings.Contains(o.Reason, "has a newer copy")
			}
		}
		for i, b := range began {
			k := w.keys[i]
			if !b.Live() || b.Home != dc.index || acknowledged[b.Id] == 0 || w.latest[k.name].Id != b.Id {
				continue
			}
			stayed := b.Version == w.latest[k.name].Version
			// The file says that it lacks the actor. That takes a move, or a fault that has cost its home the failover lease.
			if omitted[k.name] && (!stayed || b.FailoverLease != 0 && dc.groups[k.shard].mayLackLease(b, beganAt)) {
				continue
			}
			if awaitsHolder[k.name] && dc.groups[k.shard].mayLackReplicatedWrite(k, b, beganAt) {
				continue
			}
			b := w.latest[k.name]
			home := w.datacenters[b.Home]
			g := home.groups[k.shard]
			known := b.Live() && g.intact() && (stayed || g.data.binding(k.name).GetVersion() == b.Version)
			if known && !b.StateLost && b.HomeLife >= g.data.progress().IntactSince && home.serves(k) {
				w.failf("incomplete backup: that of %s lacks %s", dc.name, b.Id)
			}
		}
	}
}

func (w *world) inspectBackedUp(header *wire.BackupHeader, a *wire.ActorState, acknowledged uint32) {
	if isAgent(a.Key) || isWorker(a.Key) {
		return // see expectWorkBackedUp
	}
	entries := map[string][]byte{}
	for _, e := range a.Entries {
		entries[string(e.Key)] = e.Value
	}
	state := diskOf(entries)
	user := func(key string) []byte {
		value, _ := state.handlersValue("", key)
		return value
	}
	r := parseResult(user(counterKey))
	if parseResult(user(echoKey)).count != r.count || slices.ContainsFunc(ballastKeys, func(key string) bool { return (user(key) != nil) != r.big }) {
		w.failf("torn backup: %s is not from one moment", a.Id)
	}
	lost := r.lost || w.admin.wentOnIn[a.Id] != 0 // with no hook, nothing notes the loss in the state
	if !lost && entries[wire.OlderKey] == nil && r.count < acknowledged {
		w.failf("stale backup: %s counts %d, and had answered %d", a.Id, r.count, acknowledged)
	}
	// Marked state is restored with its mark's time, unless a wall clock that was ahead made that later than the backup's.
	if mark := entries[wire.OlderKey]; mark == nil || lead.ParseNumber(mark) > header.Taken {
		w.operator.counts[backedUp{a.Id, int64(header.Taken)}] = r.count
	}
}

func (w *world) inspectOperatorsWrite(g *group, op kv.Op, key, value []byte) {
	switch name := string(key[1:]); {
	case op == kv.DeleteRange && lead.Table(key[0]) == lead.States && name[wire.IDLength+len(lead.Number(0)):] == wire.RestorationKey:
		w.inspectErasure(g, name[:len(name)-len(wire.RestorationKey)])
	case op != kv.Put:
	case lead.Table(key[0]) == lead.Losses && name == "":
		var all wire.Losses
		lead.Decode(value, &all)
		for _, loss := range slices.Concat(all.Losses, all.Late) {
			w.operator.lossTimes[int64(max(1, loss.CompleteUntil))] = true
		}
	case lead.Table(key[0]) == lead.States && name[wire.IDLength+len(lead.Number(0)):] == wire.RestorationKey:
		var note wire.Restoration
		lead.Decode(value, &note)
		if note.Token != 0 && note.ChangedAt == 0 && note.RecoveredFrom == nil { // its first write is noted there too, and inspectRecovery judges a copy
			w.inspectRestoration(g, name[:len(name)-len(wire.RestorationKey)])
		}
		w.inspectReplacement(name[:len(name)-len(wire.RestorationKey)], note.Token)
	case lead.Table(key[0]) == lead.Placements:
		var p wire.Placement
		lead.Decode(value, &p)
		b := g.data.binding(name)
		lost := b.StateLost || b.HomeLife < g.data.progress().IntactSince
		blank, byHand := g.data.blank(statePrefix(b)), g.data.binding("/hold").GetHolds()
		held := blank && (byHand || g.data.unreleased(b)) || byHand && g.data.leftByLoss(statePrefix(b))
		if g.wakes(name, &p) && lost && held {
			w.failf("not held: %s wakes %s without its state", g.dc.name, b.Id)
		}
	}
}

// wakes reports whether a placement that is about to be written gives its actor to a host.
// One that only repeats a generation whose session has ended does not: it records the size of a sleeping actor.
func (g *group) wakes(key string, p *wire.Placement) bool {
	var old wire.Placement
	g.data.record(lead.Placements, key, &old)
	repeats := old.Generation == p.Generation && old.Session == p.Session
	stuck := g.w.plan.standby.kindsWait && !old.Refused                                                // its state cannot be copied
	if p.Refused && repeats && (stuck || g.outlivedLease(g.data.binding(key).GetId(), p.Generation)) { // that ends the generation
		return false
	}
	if repeats && old.ReservedIn == 0 && p.Size() != old.Size() { // a Save has resized a generation whose wake has been judged
		return false
	}
	return p.Session != 0 && (!repeats || g.data.record(lead.Sessions, lead.Number(p.Session), new(wire.Session)))
}

// inspectErasure comes before a restore erases what an actor has.
func (w *world) inspectErasure(g *group, prefix string) {
	if g.replacesByRecovery(prefix) {
		return
	}
	if !g.data.blank(prefix) && !g.data.older(prefix) && !w.unchangedWithoutHook(g, prefix) && !w.unchangedAgent(g, prefix) &&
		!w.stillEmpty(g, prefix) {
		w.failf("restored over newer state: %s", prefix[:wire.IDLength])
	}
	if !g.data.blank(prefix) {
		stored, _ := g.data.handlersValue(string(lead.States)+prefix, counterKey)
		w.operator.erased[prefix] = w.operator.written[prefix[:wire.IDLength]+string(stored)]
		for _, k := range w.keys {
			if g.data.binding(k.name).GetId() == prefix[:wire.IDLength] {
				w.history.Run.Replacements = append(w.history.Run.Replacements, check.Replacement{Key: k.number, At: w.now})
			}
		}
	}
}

// inspectReplacement comes with each note. The one that follows an erasure, in the same batch, says which restore that was for.
func (w *world) inspectReplacement(prefix string, token uint64) {
	written, ended := w.operator.erased[prefix], w.operator.restores[token]
	delete(w.operator.erased, prefix)
	if written > ended {
		w.failf("restored over newer state: %s was written at %v, and the backup had ended at %v", prefix[:wire.IDLength], written, ended)
	}
}

// noteWritten follows a handler's write of an actor's count.
func (w *world) noteWritten(id string, r result) {
	if key := id + string(r.encode()); w.operator != nil && w.operator.written[key] == 0 {
		w.operator.written[key] = w.now
	}
}

// unchangedWithoutHook reports whether an actor has gone on with accepted state, and has only been read. A hook here always writes.
func (w *world) unchangedWithoutHook(g *group, prefix string) bool {
	var note wire.Restoration
	g.data.record(lead.States, prefix+wire.RestorationKey, &note)
	return !w.plan.restores && note.Accepted && note.AsOf != 0
}

// unchangedAgent reports whether an agent still has the count that its last hook for lost state found. That hook need not write.
func (w *world) unchangedAgent(g *group, prefix string) bool {
	if w.agents == nil {
		return false
	}
	stored, _ := g.data.handlersValue(string(lead.States)+prefix, counterKey)
	for _, r := range slices.Backward(w.agents.runs) {
		if m := r.call.Request; m.Id == prefix[:wire.IDLength] && m.Method == hosting.HookRestore {
			return r.saw == parseResult(stored).count
		}
	}
	return false
}

// inspectRestoration comes before each page of a restore is written, and with a move's copy of restored state.
func (w *world) inspectRestoration(g *group, prefix string) {
	id := prefix[:wire.IDLength]
	keys := slices.Clone(w.keys)
	if w.workers != nil {
		for _, name := range slices.Concat(w.workers.keys, sentries) {
			keys = append(keys, w.workerKey(name))
		}
	}
	if w.agents != nil {
		for _, name := range w.agents.keys {
			keys = append(keys, &key{name: name})
		}
	}
	for _, k := range keys {
		var (
			arrival   wire.Arrival
			placement wire.Placement
		)
		if g.data.record(lead.Arrivals, k.name, &arrival); arrival.Id+lead.Number(arrival.Generation) == prefix {
			return
		}
		b, repeated := g.data.binding(k.name), g.history != nil && g.history.repeating
		if !b.Live() || statePrefix(b) != prefix || b.Home != g.dc.index || b.Version != w.latest[k.name].Version && !repeated {
			continue
		}
		g.data.record(lead.Placements, k.name, &placement)
		if g.data.record(lead.Sessions, lead.Number(placement.Session), new(wire.Session)) {
			w.failf("restored beside a live copy: %s is at generation %d", id, placement.Generation)
		}
		own := func(e entry) bool { return e.key[1+len(prefix):] != wire.OlderKey }
		if !g.data.partial(prefix) && slices.ContainsFunc(g.data.state(prefix), own) {
			w.failf("restored over newer state: %s", id)
		}
		last, _ := g.data.Get(states.LastKey(id))
		if given := states.ParseNumber(last).Revision(b); !w.operator.hasRestored(id) || given.Compare(w.operator.restored[id]) < 0 {
			w.operator.restored[id] = given
		}
		return
	}
	w.failf("restored in the wrong place: %s is no live actor of %s", id, g.dc.name)
}

func (w *world) inspectVerdict(bundle *wire.Bundle, key string, v *wire.Verdict) {
	id := bundle.Actors[slices.IndexFunc(bundle.Actors, func(a *wire.ActorState) bool { return a.Key == key })].Id
	w.logf("the restore of %s ends: %v", id, v)
	if b := w.latest[key]; v.Kind == wire.Verdict_DESTROYED && b.Live() && b.Id == id || v.Error != nil {
		w.failf("not restored: %s gets the verdict {%v}", id, v)
	}
}

func (w *world) inspectRestored(file []byte) {
	_, bundles := w.readFile(file)
	for _, bundle := range bundles {
		for _, a := range bundle.Actors {
			b := w.latest[a.Key]
			hadState := len(a.Entries) == 0 || slices.ContainsFunc(a.Entries, func(e *wire.Entry) bool { return !wire.IsJournalPart(e) })
			if data := w.datacenters[b.Home].groups[bundle.Shard].data; b.Live() && b.Id == a.Id && hadState && data.blank(statePrefix(b)) {
				w.failf("not restored: %s has no state", a.Id)
			}
		}
	}
}

// restore is the hook for lost state.
func (w *world) restore(h *host, c *hosting.Call) {
	stored, _ := c.Get(counterKey)
	r := parseResult(stored)
	if taken, older := c.StateAsOf(); older {
		c.Delete(deedKey) // its connections were lost with its state, and no close hook is owed for them
		w.inspectOlderState(c.Request.Id, r, taken)
		if wrote := w.writerOf(r); wrote > h.config.Version {
			w.failf("older host: %s is restored to version %d, and was written by %d", c.Request.Id, h.config.Version, wrote)
		}
	} else if _, _, has, _ := c.First(hosting.Range{To: shelfPrefix}); has {
		w.failf("not told: the hook of %s finds state, and no backup's time", c.Request.Id)
	}
	r.lost = true
	c.Put(counterKey, r.encode())
	w.noteWritten(c.Request.Id, r)
}

// inspectOlderState checks the time that a hook is given against the state that it finds.
func (w *world) inspectOlderState(id string, r result, asOf time.Time) {
	if w.operator != nil {
		count, ok := w.operator.counts[backedUp{id, asOf.UnixMilli()}]
		if ok && count == r.count {
			w.note("sim: a hook was told of a backup")
			return
		}
		if !w.operator.lossTimes[asOf.UnixMilli()] {
			w.failf("wrong backup: %s counts %d, which no backup of its from that time does", id, r.count)
		}
	}
	w.note("sim: a hook was told of older state")
	if r.lost || w.alarms.on { // its count has gone back before, or wall clocks are wrong
		return
	}
	for _, op := range w.ops {
		acknowledged := op.answeredBy == id && op.Kind == check.Call && op.Code == check.OK && !op.Has(check.Lost)
		if acknowledged && op.Answered != 0 && op.Answered < asOf.Sub(genesis) && op.Count > r.count {
			w.failf("wrong time: %s counts %d as of %v, and had answered %d at %v", id, r.count, asOf.Sub(genesis), op.Count, op.Answered)
		}
	}
}

// writerOf returns the version of the host that last raised a count.
func (w *world) writerOf(r result) uint64 {
	if r.count == 0 {
		return 0
	}
	return w.hosts[wire.HostAddr(uint64(w.executions[r.execution].Host))].config.Version
}

// echo is what a handler does besides, with what it found and what it leaves.
func (w *world) echo(c *hosting.Call, found []byte, r result, writes bool) {
	if w.operator == nil {
		return
	}
	if echoed, _ := c.Get(echoKey); parseResult(echoed).count != parseResult(found).count {
		w.failf("torn state: %s has only part of a backup", c.Request.Id)
	}
	if w.operator.hasRestored(c.Request.Id) && !r.lost {
		w.failf("not told: %s serves restored state", c.Request.Id)
	}
	if writes {
		c.Put(echoKey, r.encode())
		w.noteWritten(c.Request.Id, r)
	}
}
