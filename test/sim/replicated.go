package sim

import (
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// In a seed with standbySeeds, some calls ask to be replicated. Package check holds their answers to P9, which covers the loss
// of one datacenter. This file sees every disk, and so requires more of the state that each such answer has shown:
//
//   - After every commit it is in two datacenters, also during a move or a change of standby. Each datacenter that has lost
//     data since its home and standby last had it may lower that by one.
//   - Every handler that runs later finds it, unless two datacenters have lost data since then.
//   - Once faults stop, a replicated call to each key succeeds.

const (
	// A home may answer from what it knows of its standby, and takes this long to notice that the standby has gone.
	standbySilence = 10 * time.Second
	// Each later answer covers the earlier ones, but for those that have been copied since a loss.
	promisesPerActor = 3
)

// replicated is what replicated answers have promised.
type replicated struct {
	found    map[uint32]result // by execution: the state that it started from
	promises []*promise
	lapsed   map[string]*promise      // by ID: the last that a change of the setting has ended. See switched.go
	lostAt   map[*group]time.Duration // when each last lost data
}

// promise is the state that one replicated answer showed.
type promise struct {
	op      *operation
	id      string
	shown   result
	setting uint64        // the version at which the standby had last been turned on or off
	since   time.Duration // when its home and standby last had it
}

// wantsReplicated draws nothing, so that the other operations of a seed stay as they are.
func (w *world) wantsReplicated(number int) bool { return w.plan.standby.used && number%3 == 1 }

func (op *operation) askReplicated() {
	op.intent.Replicated = true
	op.Flags |= check.WantsReplicated
}

// noteLoss is called when a shard's history loses commits.
func (g *group) noteLoss() {
	r := &g.w.replicated
	if r.lostAt == nil {
		r.lostAt = map[*group]time.Duration{}
	}
	r.lostAt[g] = g.w.now
}

// noteFound takes the state that a handler starts from, which must have all that has been promised of its actor.
func (w *world) noteFound(id string, execution int, state result) {
	r := &w.replicated
	if !w.plan.standby.used {
		return
	}
	if r.found == nil {
		r.found = map[uint32]result{}
	}
	r.found[uint32(execution)] = state
	w.requireNoLossBySwitch(id, state)
	for _, p := range r.promises {
		if p.id == id && w.inForce(p) && !r.includes(state, p.shown) {
			w.failf("replicated write lost: %s runs on %+v, after operation %d was shown %+v", id, state, p.op.Number, p.shown)
		}
	}
}

// includes reports whether a state is an earlier one, or was made from it.
func (r *replicated) includes(state, earlier result) bool {
	for state.count > earlier.count {
		state = r.found[state.execution]
	}
	return state.count == earlier.count && state.execution == earlier.execution
}

// recordReplicated takes the reply to a call that has succeeded.
func (w *world) recordReplicated(op *operation, reply *wire.Reply) {
	if !reply.Replicated {
		if !op.intent.Replicated && w.takenForOffSince(op.Sent) { // only its kind wanted that, and the answer says what is true
			op.Flags &^= check.WantsReplicated
		}
		return
	}
	op.Flags |= check.Replicated
	w.note("sim: a call was answered as replicated")
	r, shown := &w.replicated, parseResult(reply.Body)
	if found := r.found[shown.execution]; found.count == shown.count {
		shown = found // it only read
	}
	changes := w.standbySetting.changes
	if shown.count == 0 || !w.standbyOn() || op.Sent <= changes[len(changes)-1].heardByAll() {
		return
	}
	var earlier []int
	for i, p := range r.promises {
		if p.id == reply.Id {
			earlier = append(earlier, i)
		}
	}
	if len(earlier) == promisesPerActor {
		r.promises = slices.Delete(r.promises, earlier[0], earlier[0]+1)
	}
	p := &promise{op: op, id: reply.Id, shown: shown, setting: w.standbyNow().Version, since: max(1, op.Sent-standbySilence)}
	r.promises = append(r.promises, p)
	w.inspectPromise(p)
}

// inForce reports whether the actor lives, the standby has stayed on, and at most one datacenter has lost data.
func (w *world) inForce(p *promise) bool {
	b := w.latest[p.op.key.name]
	return b.Live() && b.Id == p.id && p.setting == w.standbyNow().Version && len(w.losers(p)) <= 1
}

// losers lists the datacenters' shards that have lost data since a state's home and standby last had it.
func (w *world) losers(p *promise) (losers []*group) {
	for _, dc := range w.datacenters {
		if g := dc.groups[p.op.key.shard]; w.replicated.lostAt[g] >= p.since {
			losers = append(losers, g)
		}
	}
	return losers
}

// inspectReplicated follows each commit.
func (g *group) inspectReplicated(b kv.Batch) {
	r := &g.w.replicated
	g.w.noteLapsedPromises()
	r.promises = slices.DeleteFunc(r.promises, func(p *promise) bool { return !g.w.inForce(p) })
	changes := len(r.promises) > 0 && changesCopies(b)
	for _, p := range r.promises {
		if p.op.key.shard == g.shard && (changes || r.lostAt[g] >= p.since) {
			g.w.inspectPromise(p)
		}
	}
}

func (w *world) inspectPromise(p *promise) {
	if !w.inForce(p) {
		return
	}
	var holders []*datacenter
	for _, dc := range w.datacenters {
		if w.replicated.holds(dc.groups[p.op.key.shard], p) {
			holders = append(holders, dc)
		}
	}
	losers := w.losers(p)
	switch {
	case w.hasNoLag(p, holders):
		p.since = w.now
	case len(holders) < 2-len(losers):
		w.failf("not replicated: operation %d was shown %+v of %s, which %d datacenters have, though only %d lost data",
			p.op.Number, p.shown, p.id, len(holders), len(losers))
	}
}

// hasNoLag reports whether a promised state is at its home, and has been sent to that home's present standby. A spare copy
// does not count, since a standby's last answer before its own loss may yet have that released.
func (w *world) hasNoLag(p *promise, holders []*datacenter) bool {
	key, home := p.op.key, w.datacenters[w.latest[p.op.key.name].Home]
	g := home.groups[key.shard]
	progress := g.data.progress()
	if len(g.streams()) == 0 || !slices.Contains(holders, home) || g.suspect || progress.Rejoining || w.awaitsRecovery(key.name) != nil {
		return false
	}
	stream := g.streams()[0]
	standby := w.datacenters[stream.Standby]
	record := standby.groups[key.shard].data.copyRecord(key.name)
	return slices.Contains(holders, standby) && record.GetStream() == stream.Number && record.GetRevision().GetArrival() == w.latest[key.name].Generation
}

// holds reports whether a datacenter has a promised state as its home or its holder.
func (r *replicated) holds(g *group, p *promise) (current bool) {
	has := func(d *disk, prefix string) bool {
		stored, _ := d.handlersValue(prefix, counterKey)
		return r.includes(parseResult(stored), p.shown)
	}
	hasCopy := func(c states.Copy) bool {
		prefix, _ := c.Span()
		return has(g.data, string(prefix))
	}
	// The target of a move has the state before it has heard that the move is decided.
	for _, b := range []*wire.Binding{g.data.binding(p.op.key.name), g.w.latest[p.op.key.name]} {
		if b.GetId() == p.id && b.Home == g.dc.index && g.data.revision(b) != nil {
			current = current || hasCopy(states.Of(b))
		} else if b.GetId() == p.id && g.data.swapping(p.op.key.name) {
			current = current || hasCopy(states.StagedFor(b))
		}
	}
	record := g.data.copyRecord(p.op.key.name)
	if record.GetId() != p.id {
		return current
	}
	return current || record.HasState() && has(&disk{g.data.copyContents(record)}, "")
}

// requireReplicated comes once faults have stopped. It also tells the checker when the standby was off.
func (w *world) requireReplicated(alive []*datacenter) {
	if !w.plan.standby.used {
		return
	}
	var off time.Duration
	sameStandby := func(a, b standbyChange) bool { // only the list of datacenters has changed
		return a.settings.Of(namespace).Version == b.settings.Of(namespace).Version
	}
	for _, change := range slices.CompactFunc(slices.Clone(w.standbySetting.changes), sameStandby) {
		if on := change.settings.Of(namespace).On; !on {
			off = change.madeAt
		} else if change.madeAt > 0 {
			w.history.AddFault(check.Fault{Kind: check.NoStandby, Start: off, End: change.heardByAll()})
		}
	}
	if !w.standbyOn() {
		w.history.AddFault(check.Fault{Kind: check.NoStandby, Start: off, End: check.Forever})
		return
	}
	for keys := range slices.Chunk(w.keys, w.copiedAtOnce()) {
		w.requireReplicatedCalls(keys, alive)
	}
}

func (w *world) requireReplicatedCalls(keys []*key, alive []*datacenter) {
	w.require(func(e errands) {
		for _, k := range keys {
			dc := pick(w, alive...)
			e.run(fmt.Sprint("a replicated call to ", k.name, " from ", dc.name), func(report func(bool)) {
				op := w.newOperation(dc, k, wire.Op_CALL)
				op.Flags = check.Sweep
				op.askReplicated()
				w.perform(op, func(*wire.Reply) {
					if len(w.datacenters) == 1 {
						report(op.Code == check.NotReplicated && !op.Has(check.Maybe))
						return
					}
					report(!op.Failed() || op.Code == check.StateLost || op.Code == check.Held && w.mayHold())
				})
			})
		}
	})
}
