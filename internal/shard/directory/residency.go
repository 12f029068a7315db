package directory

import (
	"cmp"
	"slices"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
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
	switch setting := d.t.StandbyOf(wire.NamespaceOf(q.Key)); {
	case !q.NamedHome && !setting.Within.Allows(q.Home):
		return d.NearestHome(setting.Within, q.Key, q.Method)
	case setting.Known && setting.Within.Allows(q.Home) && d.Closure.Closed(q.Home):
		d.t.Note("created an actor outside an evacuated datacenter")
		if here := d.t.DC(); setting.Within.Allows(here) && !d.Closure.Closed(here) && d.NeedMethod(here, q.Key, q.Method) == nil {
			return here, nil
		}
		if home, err := d.HomeForEvacuee(q.Key, 0); err == nil {
			return home, nil
		}
		return d.NearestHome(setting.Within, q.Key, q.Method) // the others may have yet to say which hosts they have
	}
	return q.Home, d.NeedAllowed(q.Home, q.Key)
}

// HomeForEvacuee is NearestHome for a closed datacenter's actor, leaving out some. The catalog lists what has ever run, so if the
// kind has a host here it also asks for one there. Otherwise an evacuation would fail the actor's calls.
func (d *Directory) HomeForEvacuee(key string, except quorum.Set) (wire.DC, *wire.Error) {
	kind := wire.KindOf(key)
	among := d.t.Cluster.Those(d.t.StandbyOf(wire.NamespaceOf(key)).Within.Allows) &^ except
	hosted := among & d.peersThat(func(p *peer) bool {
		return d.hears(p) && !d.Closure.Closed(p.dc) && slices.ContainsFunc(p.newest.get(), func(n *wire.Newest) bool { return n.Kind == kind })
	})
	if hosted == 0 && d.HasHost(kind) {
		return 0, wire.Errorf(wire.CodeNoHost, "no other datacenter in reach that may take %s has a host for it", kind)
	}
	return d.nearestOf(cmp.Or(hosted, among), key, "")
}

// NearestHome returns the nearest of some other datacenters that is in reach, and runs the key's kind and any given method.
func (d *Directory) NearestHome(within wire.Within, key, method string) (wire.DC, *wire.Error) {
	return d.nearestOf(d.t.Cluster.Those(within.Allows), key, method)
}

func (d *Directory) nearestOf(among quorum.Set, key, method string) (home wire.DC, _ *wire.Error) {
	var (
		shortest time.Duration
		found    bool
		refusal  *wire.Error
	)
	for _, p := range d.peers {
		if !among.Has(p.dc) || d.lost(p) || d.Closure.Closed(p.dc) {
			continue
		}
		err := d.NeedMethod(p.dc, key, method)
		if !d.Hears(p.dc) {
			err = wire.Errorf(wire.CodeUnavailable, "%s, which may hold the state of %s, cannot be reached", d.name(p.dc), wire.NamespaceOf(key))
		}
		switch {
		case err == nil && (!found || p.trip.time < shortest):
			home, shortest, found = p.dc, p.trip.time, true
		case err != nil && !refusal.Retryable(): // a name is unknown for good only if every datacenter says so
			refusal = err
		}
	}
	switch {
	case found:
		d.t.Note("chose a home inside a namespace's datacenters")
		return home, nil
	case refusal == nil:
		refusal = wire.Errorf(wire.CodeUnavailable, "every datacenter that may hold the state of %s has been declared lost, or is evacuated", wire.NamespaceOf(key))
	}
	return 0, refusal
}

// ClaimsOutside reports whether a version is in flight that would give one of a namespace's actors a home outside a list.
func (d *Directory) ClaimsOutside(namespace string, within wire.Within) bool {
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
