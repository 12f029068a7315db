package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func TestALongCatalogIsSentAgainOnlyOnceItIsKnownToBeLost(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{wire.Version2 - 1, wire.Version2} {
		s, methods := newStage(t, 3), manyKinds()
		s.leaders[dcA].t.Version = func() uint32 { return version }
		copies, held := 0, true
		s.drops = func(f wire.Frame) bool {
			m := renewFromAToB(f)
			if len(m.GetMethods()) > 0 {
				copies++
			}
			if m.GetOffersMethods() != 0 && version < wire.Version2 {
				t.Fatal("release 0.1.0 was expected to ask")
			}
			return m != nil && held && copies > 0
		}
		s.leaders[dcA].dir.Announce(methods)
		if s.run(3 * time.Second); copies != 1 {
			t.Errorf("version %d: %d copies were sent while none was answered", version, copies)
		}
		knows := func() bool { return s.leaders[dcB].dir.NeedMethod(dcA, methods[0], "get") == nil }
		held = false
		if s.run(2 * time.Second); !knows() {
			t.Errorf("version %d: a lost copy was not replaced", version)
		}
		s.lead(t, dcB, true)
		if s.run(6 * time.Second); !knows() {
			t.Errorf("version %d: a new leader was not sent one", version)
		}
	}
}

func renewFromAToB(f wire.Frame) *wire.Renew {
	if m, ok := f.Body.(*wire.Renew); ok && f.From.DC() == dcA && f.To.DC() == dcB {
		return m
	}
	return nil
}

// manyShards are all led by one node in each datacenter.
type manyShards struct {
	stages []*stage
	bytes  int // of Renews from A to B
}

func newManyShards(t *testing.T, shards int) *manyShards {
	all, lists := new(manyShards), map[wire.DC]*lead.PeerLists{}
	for dc := range wire.DC(len(names)) {
		lists[dc] = lead.NewPeerLists(lead.OneThread{})
	}
	for range shards {
		s := newStageSharing(t, names, 3, lists)
		for _, l := range s.leaders {
			many := *l.t.Cluster
			many.Shards = shards
			l.t.Cluster = &many
		}
		s.drops = func(f wire.Frame) bool {
			all.bytes += renewFromAToB(f).SizeVT()
			return false
		}
		all.stages = append(all.stages, s)
	}
	return all
}

func (all *manyShards) run(d time.Duration) {
	for range d / (10 * tick) {
		for _, s := range all.stages {
			s.run(10 * tick)
		}
	}
}

// knowing counts the shards of B that know of a method in A.
func (all *manyShards) knowing(method string) (shards int) {
	for _, s := range all.stages {
		if s.leaders[dcB].dir.NeedMethod(dcA, method, "get") == nil {
			shards++
		}
	}
	return shards
}

// Every shard has the same lists, and they go on the connection that carries votes and calls.
func TestOneHostsListsFromManyShardsDoNotFillALink(t *testing.T) {
	t.Parallel()
	all, methods := newManyShards(t, 120), manyKinds()
	for _, s := range all.stages {
		s.say(&host{addr: wire.HostAddr(100)}, &wire.Heartbeat{Methods: methods, HostVersion: 1})
	}
	all.run(time.Second)
	if t.Logf("%d KiB", all.bytes>>10); all.bytes > 1<<20 {
		t.Errorf("a node that leads every shard sends a peer %d MiB in a second", all.bytes>>20)
	}
	for i, s := range all.stages {
		if dir := s.leaders[dcB].dir; dir.NeedMethod(dcA, methods[0], "get") != nil || dir.NeedFit(dcA, directory.Needs{Key: methods[0], HostVersion: 1, Host: directory.Always}) != nil {
			t.Fatalf("shard %d lacks a list", i)
		}
	}
}

func TestShardsWhoseCatalogsDifferTakeTurns(t *testing.T) {
	t.Parallel()
	all, methods := newManyShards(t, 40), manyKinds()
	own := func(shard int) string { return fmt.Sprintf("large/own%d/get", shard) }
	for i, s := range all.stages {
		s.leaders[dcA].dir.Announce(append([]string{own(i)}, methods...))
	}
	all.run(600 * time.Millisecond)
	if n := all.knowing(methods[0]); n == 0 || n > 8 {
		t.Errorf("%d catalogs were sent at once", n)
	}
	for i, s := range all.stages {
		if err := s.leaders[dcB].dir.NeedMethod(dcA, own(i), "get"); err != nil && !err.Retryable() {
			t.Fatalf("shard %d awaits its turn, and refuses for good: %v", i, err)
		}
	}
	all.run(2500 * time.Millisecond)
	for i, s := range all.stages {
		dir := s.leaders[dcB].dir
		if its, other := dir.NeedMethod(dcA, own(i), "get"), dir.NeedMethod(dcA, own(i+1), "get"); its != nil || other.GetCode() != wire.CodeUnknownName {
			t.Fatalf("shard %d says %v of its own method, and %v of another's", i, its, other)
		}
	}
}

func TestAnotherShardAsksForAListThatDoesNotCome(t *testing.T) {
	t.Parallel()
	all, methods := newManyShards(t, 4), manyKinds()
	all.stages[0].drops = func(f wire.Frame) bool { return len(renewFromAToB(f).GetMethods()) > 0 }
	for _, s := range all.stages {
		s.leaders[dcA].dir.Announce(methods)
	}
	if all.run(time.Second); all.knowing(methods[0]) != 0 {
		t.Fatal("the first shard was not the one to ask")
	}
	if all.run(1500 * time.Millisecond); all.knowing(methods[0]) != len(all.stages) {
		t.Error("the others waited for it")
	}
}

// Some tenant's hosts keep announcing methods, so the shards that have had their turn want another at once.
func TestCatalogsThatKeepChangingLeaveNoShardWithoutATurn(t *testing.T) {
	t.Parallel()
	all, methods := newManyShards(t, 24), manyKinds()
	for round := range 40 {
		for i, s := range all.stages {
			s.leaders[dcA].dir.Announce(append([]string{fmt.Sprintf("other/own%d/m%d", i, round)}, methods...))
		}
		all.run(500 * time.Millisecond)
	}
	if n := all.knowing(methods[0]); n != len(all.stages) {
		t.Errorf("starved: only %d shards have any catalog", n)
	}
}
