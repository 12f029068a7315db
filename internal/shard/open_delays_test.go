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
