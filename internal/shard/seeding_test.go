package shard

import (
	"testing"
	"time"
)

func TestASeedingOutlastsElections(t *testing.T) {
	t.Parallel()
	s := newUncopiedStage(t)
	savers := s.newSavers(1200)
	s.writeAtOnce(savers)
	s.run(time.Second)
	const queueBytes = 8 << 10 // so that no one term can ask about all
	s.leaders[0].t.StandbyQueueBytes = queueBytes
	s.setStandby(true)
	s.run(3 * time.Second)

	// The seeding has passed this actor, and only this term knows that it has written since.
	s.wantCopied(1, savers[0])
	s.loses = isDeltas
	s.put(savers[0], entry("u", "later"))
	s.stop(savers[0])
	s.run(1500 * time.Millisecond)
	for terms := 0; s.leaders[0].sender.Report().Seeding; terms++ {
		if terms == 12 {
			t.Fatalf("still seeding: %v", s.leaders[0].sender.Report())
		}
		s.elect()
		s.loses, s.leaders[0].t.StandbyQueueBytes = nil, queueBytes
		s.run(3 * time.Second)
	}
	s.wantCopied(1, savers[1:]...)
	s.run(3 * time.Second)
	s.wantCopied(1, savers[0])
}
