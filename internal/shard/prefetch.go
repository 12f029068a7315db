package shard

import (
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// Expect says that a frame is about to be received, among many. After the last, call Prefetch.
// It reports whether enough reads have gathered for one Prefetch.
func (l *Leader) Expect(f wire.Frame) (enough bool) {
	switch m := f.Body.(type) {
	case *wire.Read:
		l.expectKey(m.Key, false)
	case *wire.Ask:
		l.expectKey(m.Key, m.Op == wire.Op_CALL)
	default:
		l.holder.Expect(m)
	}
	return l.t.WantsEnough()
}

func (l *Leader) expectKey(key string, routed bool) {
	cold := l.dir.Cold(key)
	if cold {
		l.t.Want(lead.Bindings, key)
	}
	if routed && l.home.Cold(key) && (cold || l.dir.Owns(l.dir.Binding(key))) {
		l.t.Want(lead.Placements, key)
	}
}

// Prefetch reads what the expected frames will need of the store, side by side.
func (l *Leader) Prefetch() { l.t.Prefetch() }
