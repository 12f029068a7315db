package sim

import (
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// A home's backup omits an actor that fails over while that home lacks its lease. This file requires that:
//
//   - It does so only if that lease has ended, is being ended or has just begun, or if a fault or a rejoin has just kept the home from a majority.
//   - Once faults stop, each home's backup has every such actor, whatever failovers and losses it has been through.

// leaseRegained is the time from a fault's end until a home has a leader, links and its failover lease again.
const leaseRegained = 2 * time.Second

// rejoins has the last time at which each shard was seen to be lost or rejoining, and to have rejoined without some datacenter.
// The first grants no lease, and the second takes none.
type rejoins struct{ unsoundAt, partialAt map[*group]time.Duration }

func (w *world) noteRejoins() {
	for _, dc := range w.datacenters {
		unsound := dc.loss != nil || !dc.sound()
		for _, g := range dc.groups {
			if unsound {
				w.operator.unsoundAt[g] = w.now
			}
			if slices.ContainsFunc(w.datacenters, g.data.rejoinedWithout) {
				w.operator.partialAt[g] = w.now
			}
		}
	}
}

// mayLackLease reports whether a home has had a reason to be without a binding's failover lease, at some moment since a time.
func (g *group) mayLackLease(b *wire.Binding, since time.Duration) bool {
	g.w.noteRejoins()
	since = max(0, since-leaseRegained)
	// Whoever is asked to end a lease lets its grant run out, and then waits as long again for the proposer, who may be gone.
	votedAt, voted := g.w.failovers.votedAt[version{g.shard, g.leaseKey(), b.FailoverLease}]
	justBegun := g.w.failovers.votedAt[version{g.shard, g.leaseKey(), b.FailoverLease - 1}] > since
	if voted && votedAt+2*directory.FailoverLease > since || justBegun || b.FailoverLease <= g.endedLeases() {
		return true
	}
	missing := g.mayHaveMissed(since)
	return missing.Has(g.dc.index) || g.w.operator.partialAt[g] > since ||
		!g.w.ofAllVoters(func(voters quorum.Set) bool { return 2*(voters&missing).Len() < voters.Len() })
}

// mayHaveMissed returns the datacenters that have had a fault since a time, or have been rejoining, or cut off from this one.
func (g *group) mayHaveMissed(since time.Duration) quorum.Set {
	var missing check.DCs
	for _, f := range g.w.faults {
		switch {
		case f.undo == nil && f.End < since:
		case f.To == 0 || f.To&g.dc.set() != 0:
			missing |= f.In
		case f.In&g.dc.set() != 0:
			missing |= f.To
		}
	}
	for _, dc := range g.w.datacenters {
		if g.w.operator.unsoundAt[dc.groups[g.shard]] > since {
			missing |= dc.set()
		}
	}
	return quorum.Set(missing)
}

func (w *world) requireFailoverBackups(alive []*datacenter) {
	if !w.failovers.used {
		return
	}
	w.require(func(e errands) {
		for _, dc := range alive {
			e.run("a whole backup of "+dc.name, func(report func(bool)) {
				w.takeBackup(dc, wire.Millis(dc.nodes[0].wall()), func(file []byte, _ int) { report(file != nil && w.hasAllThatFailOver(dc, file)) })
			})
		}
	})
}

func (w *world) hasAllThatFailOver(home *datacenter, file []byte) bool {
	has, omitted := map[string]bool{}, map[string]bool{}
	_, bundles := w.readFile(file)
	for _, bundle := range bundles {
		for _, a := range bundle.Actors {
			has[a.Id] = true
		}
		for _, o := range bundle.Omitted {
			omitted[o.Key] = true
		}
	}
	return !slices.ContainsFunc(w.keys, func(k *key) bool {
		b := w.latest[k.name]
		if !b.Live() || b.Home != home.index || b.FailoverLease == 0 {
			return false
		}
		_, counts := home.groups[k.shard].data.handlersValue(string(lead.States)+statePrefix(b), counterKey)
		return omitted[k.name] || counts && !has[b.Id]
	})
}
