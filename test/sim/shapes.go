package sim

import (
	"slices"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

// shapeSeeds is the bit of a seed whose cluster has one datacenter, or two, or some that do not vote.
const shapeSeeds = 1 << 46

func (w *world) planShape() {
	p := &w.plan
	if w.surge != nil { // its load is measured out for three datacenters
		return
	}
	p.datacenters = pick(w, 1, 2, 2, 3, 4, 4, 5, 5, 6, 7, maxDCs)
	if p.nodes > 1 {
		p.datacenters = min(p.datacenters, 5) // more nodes cost much, and add nothing
	}
	voters := min(p.datacenters, max(2, min(p.datacenters-1, pick(w, 2, 3, 3, 3, 4, 5))))
	for _, dc := range w.Perm(p.datacenters)[voters:] {
		p.nonVoters = p.nonVoters.With(wire.DC(dc))
	}
	if p.datacenters == 1 {
		p.faults = append(slices.DeleteFunc(p.faults, func(k faultKind) bool { return k.cuts }), named("power cut")...)
		p.hostsWitness, p.drill = false, nil // both take a second datacenter: to know of bindings, or to be cut off from
	}
}

// voterSets returns each set of voters that some shard may be using, the oldest first.
func (w *world) voterSets() (sets []quorum.Set) {
	for _, v := range w.history.Run.Voters {
		if v.Until == check.Forever {
			sets = append(sets, quorum.Set(v.Are))
		}
	}
	return sets
}

// ofAllVoters reports whether something holds of each of those.
func (w *world) ofAllVoters(holds func(voters quorum.Set) bool) bool {
	return !slices.ContainsFunc(w.voterSets(), func(voters quorum.Set) bool { return !holds(voters) })
}

// survivable is how many of some voters may be without their data at once. Each of two has a vote for every decision.
func survivable(voters quorum.Set) int {
	if voters.Len() == 2 {
		return 1
	}
	return (voters.Len() - 1) / 2
}

// mayDeclare reports whether the other voters are enough to declare a datacenter lost. If not, it can only be replaced.
func (w *world) mayDeclare(dc *datacenter) bool {
	return w.ofAllVoters(func(voters quorum.Set) bool { return voters.Len() > 2 || !voters.Has(dc.index) })
}

// bareMajority splits some datacenters into the first few that have a majority of the voters, and the rest.
func (w *world) bareMajority(dcs []*datacenter) (majority, rest []*datacenter) {
	var taken quorum.Set
	for i, dc := range dcs {
		if taken = taken.With(dc.index); w.ofAllVoters(func(voters quorum.Set) bool { return quorum.Voters{Present: voters}.Quorum(taken) }) {
			return dcs[:i+1], dcs[i+1:]
		}
	}
	return nil, dcs
}
