package shard

import (
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// numberReads counts the reads of actors' numbers.
type numberReads struct {
	kv.Reader
	count int
}

func (r *numberReads) Get(key []byte) ([]byte, bool) {
	if lead.Table(key[0]) == lead.LastSaves {
		r.count++
	}
	return r.Reader.Get(key)
}

// withEitherScan runs a test whose new leader has the keys of recent batches, and again with one that must read the placements.
func withEitherScan(t *testing.T, test func(t *testing.T, s *senderStage, elect func())) {
	t.Run("recent batches", func(t *testing.T) {
		s := newSenderStage(t)
		test(t, s, s.elect)
	})
	t.Run("placements", func(t *testing.T) {
		s := newSenderStage(t)
		test(t, s, func() {
			disk := s.diskOf(0)
			maps.DeleteFunc(disk, func(key string, _ []byte) bool { return lead.Table(key[0]) == lead.Recent })
			s.electOn(0, disk)
		})
	})
}

// electWithUnsent replaces a leader that has yet to send a Save of each of some actors.
func (s *senderStage) electWithUnsent(savers []*saver, unsentFor time.Duration) {
	s.loses = isDeltas
	for _, w := range savers {
		s.put(w, entry("u", "unsent"))
	}
	s.run(unsentFor)
	s.elect()
	s.loses = nil
}

func TestANewLeaderLooksOnlyAtTheActorsThatHaveLatelyChanged(t *testing.T) {
	s := newSenderStage(t)
	savers := s.newSavers(1000)
	s.writeAtOnce(savers)
	s.run(3 * time.Second)
	s.electWithUnsent(savers[500:510], 0)
	reads := &numberReads{Reader: s.leaders[0].t.Reader}
	s.leaders[0].t.Reader = reads
	if s.run(2 * time.Second); reads.count > 100 || s.lag() > time.Second {
		t.Fatalf("%d numbers were read, and the lag is %v", reads.count, s.lag())
	}
	s.wantCopied(1, savers[490:520]...)
}

func TestANewLeaderFindsWritesWhoseKeysHaveBeenErased(t *testing.T) {
	s := newSenderStage(t)
	savers := s.newSavers(3)
	s.writeAtOnce(savers)
	s.run(3 * time.Second)
	s.electWithUnsent(savers, 70*time.Second)
	if n := s.records(0, lead.Recent); n != 1 {
		t.Fatalf("%d records of recent batches are left, beside their extent", n-1)
	}
	s.run(5 * time.Second)
	s.wantCopied(1, savers...)
}

// A leader of release 0.3.0 would leave a gap in them.
func TestTheKeysOfBatchesAreStoredOnlyOnceAnUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	s := newUncopiedStage(t)
	s.clusterVersion = wire.Version3
	s.setStandby(true)
	s.run(2 * time.Second)
	savers := s.newSavers(4)
	s.writeAtOnce(savers)
	s.run(3 * time.Second)
	s.loses = isDeltas
	s.put(savers[0], entry("u", "before"))
	if n := s.records(0, lead.Recent); n > 0 {
		t.Fatalf("%d records were stored", n)
	}
	s.clusterVersion = wire.Version4
	s.run(time.Second)
	if s.electWithUnsent(savers[1:], 0); s.records(0, lead.Recent) < 2 {
		t.Fatal("no keys were stored")
	}
	s.run(5 * time.Second)
	s.wantCopied(1, savers...)
}
