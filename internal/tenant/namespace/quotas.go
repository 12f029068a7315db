package namespace

import (
	"slices"

	"berth.dev/berth/internal/wire"
)

// With these defaults a tenant can take about 15 GiB of a replica's disk, if it uses the longest keys.
const (
	defaultActors     = 1_000_000
	defaultStateBytes = 4 << 30
	defaultActorBytes = 128 << 20
	// A lazy actor need not fit its host. This is the size at which each operation has been tested: see journal/ten-gibibytes.md.
	defaultLazyActorBytes = 10 << 30
	// A destroyed actor's key is kept for good, so there is room for this many keys for each actor.
	keysPerActor = 4

	// The namespaces that a cluster is founded with are the operator's own. These fit 400 million actors of 16 KiB each.
	foundingActors     = 500_000_000
	foundingStateBytes = 8 << 40
)

// QuotasOf returns the quotas of a namespace's record, which may be nil.
//
// A node that has just started applies no quota, since a default could refuse what the operator has allowed.
func (s *Set) QuotasOf(record *wire.Namespace) wire.Quotas {
	q := wire.Quotas{Actors: wire.Unlimited, Keys: wire.Unlimited, StateBytes: wire.Unlimited, ActorBytes: wire.Unlimited}
	if !s.Complete() {
		return q
	}
	q.Actors, q.StateBytes = defaultActors, defaultStateBytes
	if slices.Contains(s.founding, record.GetName()) {
		q.Actors, q.StateBytes = foundingActors, foundingStateBytes
	}
	set := record.GetLimits()
	q.Actors = orDefault(set.GetActors(), q.Actors)
	q.Keys = orDefault(set.GetKeys(), keysPerActor*max(q.Actors, defaultActors))
	q.StateBytes = orDefault(set.GetStateBytes(), q.StateBytes)
	q.ActorBytes = orDefault(set.GetActorBytes(), defaultActorBytes)
	if set.GetActorBytes() == 0 {
		q.LazyActorBytes = defaultLazyActorBytes
	}
	return q
}

func orDefault(set uint64, otherwise int64) int64 {
	if set == 0 {
		return min(otherwise, wire.Unlimited)
	}
	return int64(min(set, wire.Unlimited))
}
