package shard

import (
	"testing"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func (s *backupStage) setAside() (copies int) {
	for _, l := range s.leaders {
		var r wire.CopyRecord
		l.t.Stored(lead.Copies, savedKey, &r)
		copies += len(r.SetAside)
	}
	return copies
}

func TestAMoveAfterACleanRestartSetsNothingAside(t *testing.T) {
	s := newLocalStage(t)
	s.restart(dcA)
	s.run(2 * prologue)
	if err := s.backupStage.moveTo(s.anyBut()); err != nil {
		t.Fatal(err)
	}
	if s.run(4 * prologue); s.setAside() != 0 || len(s.holders()) != 1 {
		t.Fatalf("%d copies are set aside, and %v hold one", s.setAside(), s.holders())
	}
}

func TestAMoveFromOldDisksSetsTheNewerCopyAside(t *testing.T) {
	s := newLocalStage(t)
	standby := s.goBackUnwitnessed(func() { s.put("two") })
	if err := s.backupStage.moveTo(s.anyBut()); err != nil {
		t.Fatal(err)
	}
	s.cut[standby] = false
	if s.run(6 * prologue); s.setAside() != 1 {
		t.Fatalf("%d copies are set aside", s.setAside())
	}
}
