package sim

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// This file requires, of any seed, that:
//
//  1. A takeover is decided only in the version after the one in which it was pending, and earlier ones never change.
//  2. Its home has been declared lost, and its heir has not.
//  3. A shard that serves casts no vote on an actor once its disk has a takeover that covers it, pending or decided.
//  4. The version after a binding that a takeover covers is inherited by that heir, and no other version is inherited.
//  5. A shard that serves and knows of a takeover has no binding that it covers, if a vote has replaced that.
//  6. Once faults stop, and with no call to prompt it, none is pending, and every shard has learned every inherited version.
//
// The seventh is inspectWrite's: all shards have the same version to the byte, though each works it out for itself.

// takeoverSeeds is the bit of a seed with standbySeeds that loses datacenters for certain, and strikes while their takeovers are pending.
// It means nothing as a part of unevenSeeds.
const takeoverSeeds = 1 << 26

const takeoversKey = "/takeovers"

func (w *world) planTakeovers() {
	p := &w.plan
	if !p.hostsWitness {
		p.faults = append(p.faults, named("lose")...)
		p.standby.takeoverFaults = append(named("depose", "depose", "kill", "pause", "power cut", "noise", "wipe"), p.faults...)
	}
	if p.standby.queueBytes > 0 { // a smaller one carries one Save in a round trip, and these seeds have many writers
		p.standby.queueBytes = leastRealQueue
	}
	p.datacenters, p.nodes = pick(w, 3, 5, 5, 5), pick(w, 1, 1, 3)
	p.length, p.keys, p.opGap = max(p.length, pick(w, 16*time.Second, 24*time.Second)), max(p.keys, pick(w, 8, 40, 40)), min(p.opGap, 150*time.Millisecond)
}

// troubleTakeovers loses one datacenter early, and often a second, which may be its heir.
func (w *world) troubleTakeovers() {
	// The real store's plan may have put other faults in their place.
	p := &w.plan
	if p.drill != nil || p.storm || !slices.ContainsFunc(p.faults, func(k faultKind) bool { return k.name == "lose" }) {
		p.standby.takeoverFaults = nil
	}
	if p.standby.takeoverFaults == nil {
		return
	}
	for _, after := range []time.Duration{2 * time.Second, 9 * time.Second, 13 * time.Second} {
		w.after(after+w.upTo(3*time.Second), func() {
			victim := w.anyVictim()
			for _, t := range w.decidedTakeovers(0) {
				victim = pick(w, victim, w.datacenters[t.Heir].nodes[0].process)
			}
			w.strike(named("lose")[0], victim)
		})
	}
}

// strikeTakeover follows each step of a takeover, which takes too little time for a random fault to hit it.
func (w *world) strikeTakeover(heir *datacenter) {
	for range 1 + w.IntN(2) {
		kind := pick(w, w.plan.standby.takeoverFaults...)
		victim := pick(w, pick(w, heir, pick(w, w.datacenters...)).nodes...).process
		w.after(w.upTo(time.Second), func() { w.strike(kind, victim) })
	}
}

// inheritedBy returns the first of some takeovers that covers a binding, or nil.
func inheritedBy(key string, b *wire.Binding, takeovers ...*wire.Takeover) *wire.Takeover {
	for _, t := range takeovers {
		listed := slices.ContainsFunc(t.GetKinds(), func(k *wire.InheritedKind) bool { return k.Kind == wire.KindOf(key) })
		if listed && b.Live() && b.Home == t.Home && b.HomeLife < t.FirstLife && b.FailoverLease == 0 && !slices.Contains(t.Exceptions, wire.HashKey(key)) {
			return t
		}
	}
	return nil
}

func (d *disk) takeovers() *wire.Takeovers { return d.binding(takeoversKey).GetTakeovers() }

// decidedTakeovers returns those of a shard that any datacenter has committed.
func (w *world) decidedTakeovers(shard wire.Shard) (all []*wire.Takeover) {
	for v := (version{shard, takeoversKey, 1}); w.decided[v] != nil; v.number++ {
		all = w.decided[v].Takeovers.Decided
	}
	return all
}

// inspectTakeover takes any version that is committed for the first time.
func (g *group) inspectTakeover(b *wire.Binding) {
	w := g.w
	before := w.decided[version{g.shard, b.Key, b.Version - 1}]
	if b.Takeovers != nil {
		g.inspectTakeoverStep(before.GetTakeovers(), b.Takeovers)
		return
	}
	by := inheritedBy(b.Key, before, w.decidedTakeovers(g.shard)...)
	inherited := b.Adoption.GetInherited() && b.Generation != before.GetGeneration() && b.Live()
	switch {
	case by == nil && inherited:
		w.failf("wrong takeover: none covers {%v}, and %s commits {%v}", before, g.dc.name, b)
	case by != nil && (!inherited || b.Home != by.Heir || b.Id != before.Id):
		w.failf("wrong takeover: {%v} covers {%v}, and %s commits {%v}", by, before, g.dc.name, b)
	case by != nil && before.Adoption.GetInherited():
		w.note("sim: a second takeover passed an inherited actor on")
	}
}

func (g *group) inspectTakeoverStep(before, now *wire.Takeovers) {
	w, kept, pending := g.w, len(before.GetDecided()), before.GetPending()
	if len(now.Decided) < kept || !slices.EqualFunc(before.GetDecided(), now.Decided[:kept], func(a, b *wire.Takeover) bool { return proto.Equal(a, b) }) || (pending == nil) == (now.Pending == nil) {
		w.failf("wrong takeover: {%v} follows {%v}", now, before)
		return
	}
	for _, t := range now.Decided[kept:] {
		if pending == nil || t.Home != pending.Home || t.FirstLife != pending.FirstLife || t.Heir != pending.Heir ||
			slices.ContainsFunc(t.Kinds, func(k *wire.InheritedKind) bool {
				return !slices.ContainsFunc(pending.Kinds, func(was *wire.InheritedKind) bool { return was.Kind == k.Kind })
			}) {
			w.failf("wrong takeover: {%v} is decided, and {%v} was pending", t, pending)
		}
		if g.data.firstLife(t.Home) < t.FirstLife && g.intact() || t.HeirLife < t.LostLives[t.Heir] {
			w.failf("wrong takeover: the home of {%v} is not lost, or its heir is", t)
		}
		if w.note("sim: a takeover was decided"); len(t.Exceptions) > 0 {
			w.note("sim: a takeover left a key out")
		}
	}
	if w.plan.standby.takeoverFaults != nil && w.oneIn(2) {
		w.strikeTakeover(w.datacenters[cmp.Or(now.Pending, pending).Heir])
	}
}

// votesBeforeCommit returns what inspectVotes needs, or nil. A rejoin only saves again what earlier lives had done.
func (g *group) votesBeforeCommit() *disk {
	if g.data.takeovers() == nil || !g.intact() {
		return nil
	}
	return &disk{slices.Concat(g.data.table(lead.Bindings), g.data.table(lead.Votes))}
}

// inspectVotes follows a commit.
func (g *group) inspectVotes(before *disk) {
	if before == nil || !g.intact() {
		return
	}
	record := before.takeovers()
	closing := append(slices.Clone(record.Decided), record.Pending)
	for _, e := range g.data.table(lead.Votes) {
		key := e.key[1:]
		was, now := recordOf[wire.Vote](before, lead.Votes, key), recordOf[wire.Vote](g.data, lead.Votes, key)
		voted := now.Voted != was.GetVoted() && now.Voted != 0 || now.Accepted != was.GetAccepted()
		by := inheritedBy(key, g.data.binding(key), closing...)
		if voted && by != nil && (by != record.Pending || g.data.takeovers().Pending != nil) {
			g.w.failf("wrong takeover: %s votes {%v}, though it knows of {%v}", g.dc.name, now, by)
		}
	}
}

// inspectCensus follows a shard's commit.
func (g *group) inspectCensus() {
	record := g.data.takeovers()
	if len(record.GetDecided()) == 0 || !g.intact() {
		return
	}
	for _, e := range g.data.table(lead.Bindings) {
		key := e.key[1:]
		b := g.data.binding(key)
		next := g.w.decided[version{g.shard, key, b.Version + 1}]
		if next != nil && !next.Erased() && inheritedBy(key, b, record.Decided...) != nil && (!next.Adoption.GetInherited() || next.Generation == b.Generation) {
			g.w.failf("wrong takeover: %s would inherit {%v}, which has been replaced by {%v}", g.dc.name, b, next)
		}
	}
}

// awaitTakeovers comes once faults have stopped.
func (w *world) awaitTakeovers(alive []*datacenter) {
	w.await(2*recoveryTime, "not recovered", func() string {
		for _, dc := range alive {
			for _, g := range dc.groups {
				record := g.data.takeovers()
				if record.GetPending() != nil {
					return dc.name + " has a takeover pending"
				}
				for _, e := range g.data.table(lead.Bindings) {
					if key := e.key[1:]; inheritedBy(key, g.data.binding(key), record.GetDecided()...) != nil {
						return dc.name + " does not learn the inherited version of " + key
					}
				}
			}
		}
		return ""
	})
}
