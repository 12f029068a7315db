package quota

import (
	"testing"

	"berth.dev/berth/internal/tenant/namespace"
	"berth.dev/berth/internal/wire"
)

func newLedger(dc wire.DC) *Ledger {
	namespaces := namespace.NewSet([]string{"own"})
	namespaces.Learn(&wire.Namespace{Name: "small", Version: 1, Limits: &wire.Limits{Actors: 100}}, &wire.Namespace{Name: "tenant", Version: 1})
	namespaces.MarkComplete()
	return NewLedger(dc, namespaces)
}

func counts(shard uint32, term uint64, namespace string, n int64) *wire.ShardUsage {
	return &wire.ShardUsage{Shard: shard, Term: term, Namespaces: []*wire.Usage{{Namespace: namespace, Actors: n, StateBytes: 10 * n}}}
}

func TestTotals(t *testing.T) {
	l := newLedger(0)
	learn := func(from wire.DC, m *wire.ShardUsage) {
		l.Learn(from, &wire.UsageReport{Shards: []*wire.ShardUsage{m}})
	}
	l.Record(counts(0, 1, "small", 1))
	learn(0, counts(1, 2, "small", 2))
	learn(0, counts(1, 1, "small", 50)) // from a deposed leader
	learn(1, counts(0, 1, "small", 4))  // the same actors, as another datacenter counts them
	if got := l.Total("small"); got != (wire.Use{Actors: 3, StateBytes: 70}) {
		t.Fatalf("wrong total: %+v", got)
	}
	if got := l.Elsewhere("small", 0).Used; got != (wire.Use{Actors: 2, StateBytes: 60}) {
		t.Fatalf("wrong use elsewhere: %+v", got)
	}
	l.Record(&wire.ShardUsage{Term: 1, Lost: 1 << 1})
	if got := l.Total("small").StateBytes; got != 30 {
		t.Fatalf("%d bytes are counted after a datacenter was lost", got)
	}
}

func TestOnlyCountsNearAQuotaAreUrgent(t *testing.T) {
	l, other := newLedger(0), newLedger(0)
	tell := func(round bool) {
		for _, m := range l.Reports(round) {
			other.Learn(0, m)
		}
	}
	l.Record(counts(0, 1, "small", 1))
	l.Record(counts(0, 1, "own", 1))
	tell(false)
	if other.Total("small").Actors != 1 || other.Total("own").Actors != 0 {
		t.Fatal("the wrong counts were urgent")
	}
	tell(true)
	other = newLedger(0) // it has restarted
	tell(true)
	if other.Total("small").Actors != 1 || other.Total("own").Actors != 1 {
		t.Fatal("a round left out a count")
	}
}

func TestDefaults(t *testing.T) {
	l := newLedger(0)
	for name, want := range map[string]wire.Quotas{
		"own":    {Actors: 500_000_000, Keys: 2_000_000_000, StateBytes: 8 << 40, ActorBytes: 128 << 20, LazyActorBytes: 10 << 30},
		"tenant": {Actors: 1_000_000, Keys: 4_000_000, StateBytes: 4 << 30, ActorBytes: 128 << 20, LazyActorBytes: 10 << 30},
		"small":  {Actors: 100, Keys: 4_000_000, StateBytes: 4 << 30, ActorBytes: 128 << 20, LazyActorBytes: 10 << 30},
	} {
		if got := l.Elsewhere(name, 0).Quotas; got != want {
			t.Errorf("%s has %+v", name, got)
		}
	}
}

func TestAReplacementDoesNotInheritTheBytesOfALostDatacenter(t *testing.T) {
	l := newLedger(0)
	learn := func(from wire.DC, m *wire.ShardUsage) {
		l.Learn(from, &wire.UsageReport{Shards: []*wire.ShardUsage{m}})
	}
	learn(1, counts(0, 1, "small", 4))
	learn(2, counts(0, 1, "small", 1))
	l.Record(&wire.ShardUsage{Term: 1, Lost: 1 << 1})
	learn(1, counts(0, 1, "small", 4)) // it was on its way
	l.Record(counts(0, 1, "small", 4)) // the actors are restored here, and the replacement is met
	if got := l.Total("small").StateBytes; got != 50 {
		t.Fatalf("%d bytes are counted beside an empty replacement", got)
	}
	learn(1, counts(0, 2, "small", 2))
	if got := l.Total("small").StateBytes; got != 70 {
		t.Fatalf("%d bytes are counted once the replacement has state", got)
	}
}

// A shard with no keys sends no reports, so what it last said of a loss may stand for ever.
func TestAnEmptyShardDoesNotHideAReplacementsBytes(t *testing.T) {
	l := newLedger(0)
	l.Record(&wire.ShardUsage{Shard: 1, Term: 1, Lost: 1 << 1})
	l.Resign(1)
	l.Learn(1, &wire.UsageReport{Shards: []*wire.ShardUsage{counts(0, 1, "small", 2)}})
	if got := l.Total("small").StateBytes; got != 20 {
		t.Fatalf("%d of the replacement's 20 bytes are counted", got)
	}
}

func TestALossIsUrgentNearAQuota(t *testing.T) {
	l, other := newLedger(0), newLedger(0)
	other.Learn(1, &wire.UsageReport{Shards: []*wire.ShardUsage{counts(0, 1, "small", 4)}})
	l.Record(counts(0, 1, "small", 0))
	l.Reports(true)
	l.Record(&wire.ShardUsage{Term: 1, Lost: 1 << 1})
	for _, m := range l.Reports(false) {
		other.Learn(0, m)
	}
	if got := other.Total("small").StateBytes; got != 0 {
		t.Fatalf("a neighbour still counts %d bytes of the lost datacenter", got)
	}
}
