package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAHomeThatGoesBackToBeforeARoundTripKeepsTheOlderState(t *testing.T) {
	for name, goOn := range map[string]func(*backupStage){
		"it writes": func(s *backupStage) {
			h := s.call(dcA)
			s.tell(h)
			s.write(h, 3, 1)
		},
		"it moves": func(s *backupStage) {
			if err := s.moveTo(dcB); err != nil {
				s.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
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
			if s.run(time.Minute); len(s.holders())+s.setAside() == 0 {
				t.Fatal("only copy erased before the loss was released")
			}
			s.releaseAfresh()
			goOn(s)
			s.run(time.Minute)
			s.wantSalvaged(dcA, 2, 1)
		})
	}
}
