package home

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// OldHosts keeps calls that have IDs from the kinds that a host of release 0.1.0 runs. Such a host knows nothing of a call's
// family, so a handler that ran once with the ID and once without would write twice there. To keep only the call itself off
// that host would not do: the actor may be on it by the time of the other run. See journal/bugs/named-call-beside-an-old-host.md.
type OldHosts struct {
	h        *Home
	sessions int    // spares a cluster with none of them any search
	changes  uint64 // counts the times that a program has gained its first, or lost its last
}

func (o *OldHosts) count(s *session, n int) {
	if !s.knowsTasks {
		o.sessions += n
		had := s.oldHosts > 0
		if s.oldHosts += n; had != (s.oldHosts > 0) {
			o.changes++
		}
	}
}

func (o *OldHosts) run(kind string) bool {
	return o.sessions > 0 && slices.ContainsFunc(o.h.byKind.of(kind), func(s *session) bool { return !s.knowsTasks })
}

// NeedNone returns an error if any datacenter has one for a key's kind.
func (o *OldHosts) NeedNone(key string) *wire.Error {
	kind := wire.KindOf(key)
	dc, found := o.h.t.DC(), o.run(kind)
	if !found {
		dc, found = o.h.dir.WithOldHost(kind)
	}
	if !found {
		return nil
	}
	return wire.Errorf(wire.CodeNotUpgraded, "a call that has an ID, or was caused by one, needs every host of %s to have an SDK later than 0.1.0: upgrade those in %s",
		kind, o.h.t.Cluster.Datacenters[dc].Name)
}
