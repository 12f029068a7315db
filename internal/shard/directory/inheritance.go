package directory

import (
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/wire"
)

// Inheritance is the takeovers that had been decided by some moment, oldest first. It may be used aside.
type Inheritance []*wire.Takeover

// covered returns an actor's kind in a takeover, or nil if that leaves the actor out.
func covered(by *wire.Takeover, b *wire.Binding) *wire.InheritedKind {
	if by == nil || !b.Live() || b.Home != by.Home || b.HomeLife >= by.FirstLife || b.FailoverLease != 0 {
		return nil
	}
	i, listed := slices.BinarySearchFunc(by.Kinds, wire.KindOf(b.Key), func(k *wire.InheritedKind, kind string) int { return strings.Compare(k.Kind, kind) })
	if _, excepted := slices.BinarySearch(by.Exceptions, wire.HashKey(b.Key)); !listed || excepted {
		return nil
	}
	return by.Kinds[i]
}

// find returns the first takeover that covers an actor, if any does. Later ones cannot change which that is.
func (in Inheritance) find(b *wire.Binding) (*wire.Takeover, *wire.InheritedKind) {
	for _, takeover := range in {
		if kind := covered(takeover, b); kind != nil {
			return takeover, kind
		}
	}
	return nil, nil
}

// Covers reports whether a takeover has decided the version after b.
func (in Inheritance) Covers(b *wire.Binding) bool {
	takeover, _ := in.find(b)
	return takeover != nil
}

// next returns that version, or nil.
func (in Inheritance) next(b *wire.Binding) *wire.Binding {
	takeover, kind := in.find(b)
	if takeover == nil {
		return nil
	}
	next := adoption{
		home: takeover.Heir, life: takeover.HeirLife, firstLife: takeover.FirstLife,
		holds: Holds{Decided: &wire.Binding{ReleasedLives: takeover.ReleasedLives}, firstLife: takeover.LostLives},
		at:    time.UnixMilli(int64(takeover.At)), copiedSince: kind.CopiedSince,
	}.of(b)
	next.Adoption.Inherited = true
	return next
}

// Latest returns b, or the last version that takeovers have decided after it. It is for a scan that must miss no actor of some home.
func (in Inheritance) Latest(b *wire.Binding) *wire.Binding {
	if next := in.next(b); next != nil {
		return in.Latest(next)
	}
	return b
}
