package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAHomeThatGoesBackToBeforeARoundTripKeepsTheOlderState(t *testing.T) {
	knownbug.Expect(t, "round-trip-erases-older-state", "only copy erased")
	s := newBackupStage(t)
	s.write(s.call(dcA), 2, 1)
	s.run(time.Second)
	old := s.copyDisk(dcA)
	for _, to := range []wire.DC{dcB, dcA} {
		if err := s.moveTo(to); err != nil {
			t.Fatal(err)
		}
	}
	s.run(time.Second)
	s.putBack(old)
	s.run(time.Minute)
	s.wantSalvaged(dcA, 2, 1)
}
