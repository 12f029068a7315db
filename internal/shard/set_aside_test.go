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

func TestOffErasesACopyThatIsSetAsideOnlyOnceAListHasFailedForIt(t *testing.T) {
	s := newLocalStage(t)
	standby := s.goBackUnwitnessed(func() { s.put("two") })
	if err := s.backupStage.moveTo(s.anyBut()); err != nil {
		t.Fatal(err)
	}
	s.cut[standby] = false
	s.run(6 * prologue)
	others := uint32(1<<len(fiveNames)-1) &^ (1 << standby)
	for _, step := range []struct {
		on   bool
		list uint32
		kept int
	}{{false, 0, 1}, {true, 0, 1}, {false, others, 1}, {true, others, 1}, {false, others, 0}} {
		s.standbyVersion++
		settings := wire.NewStandbySettings(&wire.Namespace{
			Name: "default", Standby: wire.ChooseStandby(step.on), StandbyVersion: s.standbyVersion, Datacenters: step.list,
		})
		for dc := range s.standby {
			s.standby[dc] = settings
		}
		if s.run(2 * prologue); s.setAside() != step.kept {
			t.Fatalf("%d copies are set aside after %+v", s.setAside(), step)
		}
	}
}
