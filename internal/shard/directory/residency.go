package directory

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// Only a proposer obeys a namespace's list of datacenters. A voter that refused a claim could leave its version hanging.

// NeedAllowed returns an error unless a datacenter may become the home of a key's actor.
func (d *Directory) NeedAllowed(dc wire.DC, key string) *wire.Error {
	namespace := wire.NamespaceOf(key)
	switch setting := d.t.StandbyOf(namespace); {
	case !setting.Known:
		return wire.ResidencyUnknown(namespace)
	case !setting.Within.Allows(dc):
		d.t.Note("refused a home outside a namespace's datacenters")
		return wire.Errorf(wire.CodeUnknownHome, "the state of %s may be only in %s, and not in %s", namespace, d.t.Cluster.List(setting.Within), d.name(dc))
	}
	return d.Closure.NeedOpen(dc)
}

// homeForClaim returns the home that a create asks for. If that is only the caller's own datacenter, and is outside the
// namespace's list, it picks one inside. It also picks another for a closed one, whose actors are moved out whoever put them there.
func (d *Directory) homeForClaim(q *Query) (wire.DC, *wire.Error) {
	n := Needs{Key: q.Key, Method: q.Method, HostVersion: q.HostVersion}
	switch setting := d.t.StandbyOf(wire.NamespaceOf(q.Key)); {
	case !q.NamedHome && !setting.Within.Allows(q.Home):
		d.t.Note("chose a home inside a namespace's datacenters")
	case setting.Known && setting.Within.Allows(q.Home) && d.Closure.Closed(q.Home):
		d.t.Note("created an actor outside an evacuated datacenter")
	default:
		return q.Home, d.NeedFit(q.Home, n)
	}
	n.FailsOver = d.t.Cluster.Those(func(dc wire.DC) bool { return d.Failover.failsOverIn(dc, wire.KindOf(q.Key)) }) != 0
	return d.NearestHome(n, 0)
}

// ClaimsOutside reports whether a version is in flight that would give one of a namespace's actors a home outside a list.
func (d *Directory) ClaimsOutside(namespace string, within wire.Within) bool {
	if d.InFlight(takeoversKey) {
		return true
	}
	for key, v := range d.open {
		if wire.NamespaceOf(key) != namespace {
			continue
		}
		// A move's intent has no claim yet.
		if claim := v.instance.Claim(); claim == nil || claim.Live() && !within.Allows(claim.Home) {
			return true
		}
	}
	return false
}

// ChangesWithout reports whether a change is under way here that began without a list, and has yet to be proposed. If it is a move,
// its pages may go to a datacenter outside, or through one.
func (d *Directory) ChangesWithout(namespace string, within wire.Within) bool {
	return slices.ContainsFunc(d.marks, func(m *mark) bool {
		return m.within != within && wire.NamespaceOf(m.key) == namespace && !d.InFlight(m.key)
	})
}
