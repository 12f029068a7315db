package home

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// maxLoaded is the largest actor that goes to a host which would load all of it, unless its namespace has set actor_bytes.
const maxLoaded = 512 << 20

// placeLarge keeps an actor that only the default quota of lazy kinds allows from hosts whose kind is not lazy, as after a deploy
// that went back. Each would run short of memory in turn, and put its other actors to sleep.
// It returns neither a host nor an error if any host will do.
func placeLarge(h *Home, b *wire.Binding, last past, avoid *session) (*session, *wire.Error) {
	size := last.size.State - last.size.Surcharge
	if size <= maxLoaded || h.t.Elsewhere == nil || h.t.ClusterVersion() < wire.Version2 {
		return nil, nil
	}
	kind, namespace := wire.KindOf(b.Key), wire.NamespaceOf(b.Key)
	loadsAll := func(s *session) bool { return !slices.Contains(s.lazy, kind) }
	if q := h.t.Standing(namespace).Quotas; q.LazyActorBytes <= q.ActorBytes || !slices.ContainsFunc(h.byKind.of(kind), loadsAll) {
		return nil, nil
	}
	if s := h.chooser.choose(kind, slices.DeleteFunc(slices.Clone(h.byKind.of(kind).from(last.hostVersion)), loadsAll), avoid); s != nil {
		return s, nil
	}
	return nil, wire.Errorf(wire.CodeNoHost, "the actor has %d MiB, and no host that can take it has %s as a lazy kind; to load it whole, run "+
		"`berth namespace set %s --limit actor_bytes=N`", size>>20, kind, namespace)
}
