package directory

import (
	"slices"
	"time"

	"berth.dev/berth/internal/wire"
)

// Only a proposer obeys a namespace's list of datacenters. A voter that refused a claim could leave its version hanging.

// NeedAllowed returns an error unless a datacenter may hold the state of a key's actor.
func (d *Directory) NeedAllowed(dc wire.DC, key string) *wire.Error {
	namespace := wire.NamespaceOf(key)
	switch setting := d.t.StandbyOf(namespace); {
	case !setting.Known:
		return wire.ResidencyUnknown(namespace)
	case !setting.Within.Allows(dc):
		d.t.Note("refused a home outside a namespace's datacenters")
		return wire.Errorf(wire.CodeUnknownHome, "the state of %s may be only in %s, and not in %s", namespace, d.t.Cluster.List(setting.Within), d.name(dc))
	}
	return nil
}

// homeForClaim returns the home that a create asks for. If that is only the caller's own datacenter, and is outside the
// namespace's list, it picks one inside.
func (d *Directory) homeForClaim(q *Query) (wire.DC, *wire.Error) {
	if within := d.t.StandbyOf(wire.NamespaceOf(q.Key)).Within; !q.NamedHome && !within.Allows(q.Home) {
		return d.NearestHome(within, q.Key, q.Method)
	}
	return q.Home, d.NeedAllowed(q.Home, q.Key)
}

// NearestHome returns the nearest of some other datacenters that is in reach, and runs the key's kind and any given method.
func (d *Directory) NearestHome(within wire.Within, key, method string) (home wire.DC, _ *wire.Error) {
	var (
		shortest time.Duration
		found    bool
		refusal  *wire.Error
	)
	for _, p := range d.peers {
		if !within.Allows(p.dc) || d.lost(p) {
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
		refusal = wire.Errorf(wire.CodeUnavailable, "every datacenter that may hold the state of %s has been declared lost", wire.NamespaceOf(key))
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
