package sim

import (
	"fmt"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

// failoverSeeds is the bit of a seed with replicatedKindSeeds in which every kind also fails over, if there are three voters.
// Every clock then runs at one end or the other of the drift that Berth allows. Besides all the other promises, this file requires that:
//
//   - No host holds a failover lease once its end has been decided, and no actor acts without the one in its binding.
//   - A lease ends only after a fault.
//   - State that is recovered with no mark has every write that was answered (recovered.go).
//   - Once faults stop, a short cut of an actor's home ends no lease, and after a long one the actor answers elsewhere in time.
const failoverSeeds = 1 << 35

const (
	// promisedFailover is the time from a home's death to its actor's next answer, with room for a slow handler.
	promisedFailover = 10 * time.Second
	// harmlessCut is one that ends no lease.
	harmlessCut = 1200 * time.Millisecond
)

// failovers is what the world knows of failover leases.
type failovers struct {
	used bool
	// switched says that deploys turn the option off and on, and optionOff what the next host will have.
	switched, optionOff bool

	granted map[*group][]failoverGrant
	needed  map[generationName]uint64 // the lease in each generation's binding

	unleased map[generationName]bool   // by the generation in the binding
	adopted  map[string]uint64         // by ID: the generation in the binding of its latest failover
	named    map[version][]quorum.Set  // by the end of a lease: the holders that each datacenter then knew its home to have named
	votedAt  map[version]time.Duration // when the last frame of its consensus was sent
}

type failoverGrant struct {
	hostLease
	number uint64
}

type generationName struct {
	id         string
	generation uint64
}

func (w *world) planFailover() {
	const ms = time.Millisecond
	p := &w.plan
	if p.datacenters-p.nonVoters.Len() < 3 {
		return
	}
	w.failovers = failovers{used: true, switched: w.oneIn(5), granted: map[*group][]failoverGrant{}, needed: map[generationName]uint64{}}
	w.failovers.unleased, w.failovers.adopted = map[generationName]bool{}, map[string]uint64{}
	w.failovers.votedAt, w.failovers.named = map[version]time.Duration{}, map[version][]quorum.Set{}
	w.failovers.optionOff = w.failovers.switched && w.oneIn(2)
	if !p.hostsWitness && !p.realStore && w.surge == nil && !w.oneIn(4) { // a failover takes one long fault, and calm elsewhere
		p.faults = append(p.faults, slices.Repeat([]faultKind{{name: "silence a home", strike: (*world).silenceHome, cuts: true}}, len(p.faults))...)
		p.length, p.faultGap, p.impatient = p.length+8*time.Second, pick(w, 2500*ms, 6000*ms), false
	}
}

// silenceHome cuts off, freezes or switches off a whole datacenter, mostly for about as long as its lease takes to end.
func (w *world) silenceHome(victim *process) {
	f := w.inflict(w.silence(victim.dc, w.IntN(5)))
	w.after(2*time.Second+w.upTo(pick(w, 2*time.Second, 2*time.Second, 8*time.Second)), func() { w.end(f) })
}

func (w *world) silence(dc *datacenter, how int) (check.Fault, func()) {
	others := w.everyone() &^ dc.set()
	switch how {
	case 0:
		return w.cut(check.CutOneWay, others, dc.set())
	case 1:
		return w.cut(check.CutOneWay, dc.set(), others)
	case 2:
		frozen := dc.processes()
		for _, p := range frozen {
			p.pause()
		}
		return check.Fault{Kind: check.Pause, In: dc.set(), Nodes: w.plan.nodes, AllHosts: true}, func() {
			for _, p := range frozen {
				p.resume()
			}
		}
	}
	return w.cut(check.Cut, dc.set(), others)
}

// troubleFailover deploys programs that have the option, and programs that do not.
func (w *world) troubleFailover() {
	if !w.failovers.switched {
		return
	}
	w.whileTurmoil(10*time.Second, func() {
		w.failovers.optionOff = !w.failovers.optionOff
		w.logf("FAULT a deploy turns failover off: %v", w.failovers.optionOff)
		for _, dc := range w.datacenters {
			for _, h := range dc.hosts {
				w.after(w.upTo(2*time.Second), func() {
					if w.turmoil {
						w.drainHost(h.process)
					}
				})
			}
		}
	})
}

func (g *group) leaseKey() string { return fmt.Sprint("/failover/", g.dc.index) }

// endedLeases returns the number of a home's last failover lease whose end has been decided.
func (g *group) endedLeases() (number uint64) {
	for key := g.leaseKey(); g.w.decided[version{g.shard, key, number + 1}] != nil; {
		number++
	}
	return number
}

// failedOver reports whether a key's actor, as this datacenter knows it, is under a lease that has ended. Its Saves may still commit
// here, but count only if they reach a holder before the next home has asked it.
func (g *group) failedOver(key string) bool {
	b := g.data.binding(key)
	return b.GetFailoverLease() != 0 && b.Home == g.dc.index && b.FailoverLease <= g.endedLeases()
}

// replacedByFailover reports whether an actor has gone on elsewhere, so that what this home makes of its state will never run.
func (g *group) replacedByFailover(b *wire.Binding) bool {
	return g.failedOver(b.Key) && g.w.latest[b.Key].Generation != b.Generation
}

// savesInVain reports whether an entry is written at a home whose actor has failed over, and has been recovered elsewhere.
func (g *group) savesInVain(entry []byte) bool {
	return g.w.failovers.used && slices.ContainsFunc(g.w.keys, func(k *key) bool {
		if k.shard != g.shard || !slices.Contains(k.ids, states.ActorOfKey(entry)) || !g.failedOver(k.name) {
			return false
		}
		b := g.own(k.name)
		return b.GetId() == states.ActorOfKey(entry) && g.replacedByFailover(b) && g.w.awaitsRecovery(k.name) == nil
	})
}

// outlivedLease reports whether a generation needs a failover lease that has ended.
func (g *group) outlivedLease(id string, generation uint64) bool {
	needed := g.w.failovers.needed[generationName{id, generation}]
	return needed != 0 && needed <= g.endedLeases()
}

// comparable leaves out connections if an actor has had no failover lease during the stay in which it had a revision.
// Whether a copy has those then depends on when it was sent.
func (w *world) comparable(id string, r *wire.Revision, state contents) contents {
	if !w.failovers.unleased[generationName{id, r.GetArrival()}] {
		return state
	}
	return withoutConnections(state)
}

func withoutConnections(state contents) contents {
	return slices.DeleteFunc(slices.Clone(state), func(e entry) bool { return e.key != "" && e.key[0] == wire.ConnectionPrefix })
}

// noteKeptState takes a copy that a former home has made of its own state. If that home heard of a failover in the very batch in
// which it wrote the state, no commit has shown it under its binding.
func (g *group) noteKeptState(r *wire.CopyRecord, held contents) {
	at := revisedAt(r.Id, r.Revision)
	if _, known := g.w.revisions[at]; !known && r.Copy == r.Revision.Arrival && g.endedLeases() > 0 {
		g.w.revisions[at] = g.w.comparable(r.Id, r.Revision, held)
	}
}

// failoverSpares reports whether a recovery that has just ended need not have asked a datacenter: the former home of an actor that has
// failed over, or, if its state was taken for complete, one which that home has not named as a holder in time.
func (g *group) failoverSpares(b *wire.Binding, dc *datacenter) bool {
	if b.Adoption.GetFailoverLease() == 0 {
		return false
	}
	former := g.w.datacenters[b.Adoption.Home].groups[g.shard]
	_, marked := g.data.Get([]byte(string(lead.States) + statePrefix(b) + wire.OlderKey))
	return dc.index == b.Adoption.Home || !marked && (!g.holdersOf(former).Has(dc.index) || g.namedTooLate(former, b.Adoption.FailoverLease, dc))
}

func (g *group) holdersOf(home *group) quorum.Set {
	return quorum.Set(recordOf[wire.FailoverHome](g.data, lead.Progress, home.leaseKey()).GetHolders())
}

// namedTooLate reports whether neither this shard nor a majority knew of a holder when a lease ended. No copy there has confirmed a write under it.
func (g *group) namedTooLate(home *group, lease uint64, holder *datacenter) bool {
	knew := quorum.Of(home.dc.index)
	for dc, holders := range g.w.failovers.named[version{g.shard, home.leaseKey(), lease}] {
		if holders.Has(holder.index) {
			knew = knew.With(wire.DC(dc))
		}
	}
	return g.w.failovers.used && !knew.Has(g.dc.index) && !g.voters().Quorum(knew)
}

// failoverMayLackCopies reports whether an actor's former home is yet to be declared lost, and another datacenter has had to rejoin
// or has been lost, or the standby has been off. Only that home may then have the actor's last answered write.
func (w *world) failoverMayLackCopies(b *wire.Binding, data *disk) bool {
	return b.Adoption.HomeLife >= data.firstLife(b.Adoption.Home) && (w.standbyNow().Version > 1 || slices.ContainsFunc(w.datacenters, func(dc *datacenter) bool {
		return dc.index != b.Adoption.Home && data.seat(dc.index).GetLife()+data.firstLife(dc.index) > 0
	}))
}

// inspectFailoverFrame takes a frame that a leader sends.
func (g *group) inspectFailoverFrame(f wire.Frame) {
	all := &g.w.failovers
	if !all.used {
		return
	}
	switch m := f.Body.(type) {
	case *wire.Lease:
		if m.FailoverDuration > 0 {
			grant := failoverGrant{hostLease{g.w.hosts[f.To], m.Session, time.Duration(m.AskedAt + m.FailoverDuration)}, m.FailoverLease}
			all.granted[g] = append(slices.DeleteFunc(all.granted[g], func(l failoverGrant) bool { return !l.holds() }), grant)
			g.inspectFailoverLeases()
		}
	case *wire.Consensus:
		all.votedAt[version{g.shard, m.Key, m.Version}] = g.w.now
	case *wire.State:
		if _, known := all.needed[generationName{m.Id, m.Generation}]; !known {
			all.needed[generationName{m.Id, m.Generation}] = max(m.FailoverLease, g.data.binding(m.Key).GetFailoverLease())
		}
	}
}

func (g *group) inspectFailoverLeases() {
	ended := g.endedLeases()
	for _, l := range g.w.failovers.granted[g] {
		if l.number <= ended && l.holds() {
			g.w.failf("broken failover lease: number %d has ended, and %s holds it for another %v", l.number, l.host.name, l.until-l.host.clock())
		}
	}
}

// inspectFailover takes each new decision.
func (w *world) inspectFailover(shard wire.Shard, b *wire.Binding) {
	if w.failovers.used && b.Live() && b.FailoverLease == 0 {
		w.failovers.unleased[generationName{b.Id, b.Generation}] = true
	}
	if w.failovers.used && b.Adoption.GetFailoverLease() != 0 {
		w.failovers.adopted[b.Id] = b.Generation
	}
	if b.Failover == nil {
		return
	}
	w.note("sim: a failover lease ended")
	if len(w.faults) == 0 && w.surge == nil && len(w.datacenters[b.Home].losses) == 0 {
		w.failf("needless failover: {%v} is decided, though nothing has failed", b)
	}
	home := w.datacenters[b.Home].groups[shard]
	if home.inspectFailoverLeases(); !w.failovers.used {
		return
	}
	ending := version{shard, b.Key, b.Version}
	for _, dc := range w.datacenters {
		w.failovers.named[ending] = append(w.failovers.named[ending], dc.groups[shard].holdersOf(home))
	}
}

// requireFailoverLease takes a generation that runs a handler, or releases a result.
func (g *group) requireFailoverLease(h *host, id string, generation uint64) {
	needed := g.w.failovers.needed[generationName{id, generation}]
	if needed != 0 && !slices.ContainsFunc(g.w.failovers.granted[g], func(l failoverGrant) bool { return l.host == h && l.number == needed && l.holds() }) {
		g.w.failf("no failover lease: %s acts for %s without number %d", h.name, id, needed)
	}
}

// requireFailover comes once faults have stopped, and all state is copied.
func (w *world) requireFailover(alive []*datacenter, limit time.Duration) {
	if !w.failovers.used || w.failovers.switched || !w.listAllowsFailover(alive) {
		return
	}
	k := w.newKey()
	w.require(func(e errands) { e.do(pick(w, alive...), k, wire.Op_CALL) })
	w.runFor(4 * time.Second) // a datacenter that has only just been heard again suspects nobody
	b := w.latest[k.name]
	home := w.datacenters[b.Home]
	g, others := home.groups[k.shard], slices.DeleteFunc(slices.Clone(alive), func(dc *datacenter) bool { return dc == home })
	if !g.isQuorum(others) {
		return
	}

	ended, blip := g.endedLeases(), w.inflict(w.silence(home, w.IntN(4)))
	w.runFor(harmlessCut)
	w.end(blip)
	if w.runFor(4 * time.Second); g.endedLeases() != ended {
		w.failf("needless failover: %s loses its lease in a fault of %v", home.name, harmlessCut)
	}

	w.requireAnswerElsewhere(k, b, others, limit)
	w.awaitRecoveries(alive)
	w.awaitCopies(alive)
}

// listAllowsFailover reports whether the namespace's list leaves an actor another home, and a standby for that.
func (w *world) listAllowsFailover(alive []*datacenter) bool {
	listed := slices.DeleteFunc(slices.Clone(alive), func(dc *datacenter) bool { return !w.residency.within.Allows(dc.index) })
	return !w.residency.used || len(listed) >= 3
}

func (g *group) isQuorum(some []*datacenter) bool {
	var set quorum.Set
	for _, dc := range some {
		set = set.With(dc.index)
	}
	return g.voters().Quorum(set)
}

// requireAnswerElsewhere silences an actor's home until one of the others has had a call answered.
func (w *world) requireAnswerElsewhere(k *key, b *wire.Binding, others []*datacenter, limit time.Duration) {
	home := w.datacenters[b.Home]
	began, outage := w.now, w.inflict(w.silence(home, w.IntN(4)))
	w.require(func(e errands) { e.do(pick(w, others...), k, wire.Op_CALL) })
	if now := w.latest[k.name]; w.now-began > limit || now.Id != b.Id || now.Home == b.Home {
		w.failf("slow failover: %v after %s fell silent, the key is bound to {%v}", w.now-began, home.name, now)
	}
	w.note("sim: a failover was in time")
	w.end(outage)
}
