package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestNoLocalWriteWaitsForItsCopy(t *testing.T) {
	knownbug.Expect(t, "slow-copy-refuses-local-writes", "a write waited for")
	s := newFloodStage(t)
	if wait := s.keepWriting(s.savers[:200], 6*time.Second); wait > 100*time.Millisecond || s.paused > 0 {
		t.Fatalf("a write waited for %v, and hosts were told %d times to refuse them", wait, s.paused)
	}
}

func TestOneHostsListsDoNotFillALinkBeforeAnUpgradeIsFinished(t *testing.T) {
	knownbug.Expect(t, "many-shards-multiply-hosts-work", `sends a peer \d+ MiB in a second`)
	all, methods := newManyShards(t, 120), manyKinds()
	for _, s := range all.stages {
		s.leaders[dcA].t.Version = func() uint32 { return wire.Version2 - 1 }
		s.leaders[dcA].dir.Announce(methods)
	}
	if all.run(time.Second); all.bytes > 1<<20 {
		t.Errorf("a node that leads every shard sends a peer %d MiB in a second", all.bytes>>20)
	}
}

// A small window stands in for the starved home's slow acknowledgements.
func TestTheCopyOfSlowedWritersIsAtMostFiveSecondsBehind(t *testing.T) {
	knownbug.Expect(t, "overload-starves-the-copy", "the lag reached")
	s := newFloodStage(t)
	if s.keepWriting(s.savers[:8], 30*time.Second); s.longestLag > 5*time.Second {
		t.Fatalf("the lag reached %v", s.longestLag)
	}
}

// The writers save 8 MB before the sender's first tick, and its window carries 300 KB a second.
func TestABurstLeavesTheCopyAtMostTenSecondsBehind(t *testing.T) {
	knownbug.Expect(t, "overload-starves-the-copy", "the lag reached")
	s := newFloodStage(t)
	if s.keepWriting(s.savers[:200], 12*time.Second); s.longestLag > 10*time.Second {
		t.Fatalf("the lag reached %v", s.longestLag)
	}
}
