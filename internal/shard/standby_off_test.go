package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

func (s *backupStage) holders() (all []wire.DC) {
	for dc, l := range s.leaders {
		if !s.cut[dc] && l.holder.HasCopy(savedKey) {
			all = append(all, wire.DC(dc))
		}
	}
	return all
}

func TestAnOffErasesACopyOnlyOnceItsActorIsRecovered(t *testing.T) {
	for name, lose := range map[string]func(*backupStage){
		"declared first": func(s *backupStage) {
			s.destroyDatacenter(dcA, prologue)
			s.setStandby(false)
		},
		"declared later": func(s *backupStage) {
			s.setStandby(false)
			s.destroyDatacenter(dcA, 2*prologue)
		},
		"emptied": func(s *backupStage) {
			s.setStandby(false)
			s.wipe()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCopiedStage(t, 1)
			lose(s)
			s.run(receiptsExpire + 2*prologue)
			s.wantPages(1, 1)
			if left := s.holders(); left != nil {
				t.Errorf("leak: %v keep a copy", left)
			}
			if s.call(s.latest().Home) != nil {
				t.Error("not held: a copy of any age may now shut out a backup")
			}
		})
	}
}

func TestAHomeThatMissedAnOnKeepsWhatWasAdoptedFromIt(t *testing.T) {
	s := newFailoverStage(t)
	s.setStandby(false)
	s.run(prologue)
	s.cut[dcA] = true
	s.run(6 * time.Second)
	s.setStandbyUnknownTo(true, dcA)
	if s.run(2 * time.Second); s.latest().Home == dcA {
		t.Fatal("nobody has adopted it")
	}
	s.cut[dcA] = false
	s.run(5 * time.Second)
	s.wantRunning("one")
}

func TestAnAdopterThatMissedAnOffWaitsForTheFormerHome(t *testing.T) {
	s := newFailoverStage(t)
	stale := s.anyBut(s.standbyOf(dcA))
	s.setStandbyUnknownTo(false, stale)
	s.run(3 * prologue)
	s.cut[dcA] = true
	s.run(2 * prologue)
	if s.tryCall(stale, savedKey); s.latest().Home == dcA {
		t.Fatal("nobody has adopted it")
	}
	s.cut[dcA] = false
	s.run(prologue)
	s.setStandby(true)
	s.run(prologue)
	s.wantRunning("one")
}

func TestAHomeThatMissedTheFirstOnSkipsNoRecovery(t *testing.T) {
	t.Parallel()
	const stale = wire.DC(4)
	s := newStageOfFive(t)
	s.onRing = func(*host, *wire.Ring) {}
	tell := s.setStandbyUnknownTo(true, stale)
	s.write(s.call(dcA), 1, 1)
	s.run(copyTime)
	s.withoutTheSweep(s.standbyOf(dcA))
	s.destroyDatacenter(dcA, receiptsExpire)
	s.releaseOf(dcA, false)
	if answer := s.tryCall(stale, savedKey); answer.Host != 0 || s.latest().Home != stale {
		t.Fatalf("not recovered: the answer is {%v}", answer)
	}
	tell()
	s.run(copyTime)
	s.wantPages(1, 1)
}

func TestALeaderTakesNoOlderOffThanTheLastOneKnew(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.standby[dcA] = wire.NoStandby
	if s.changeLeader(dcA); s.leaders[dcA].t.StandbyOf("default").Known {
		t.Fatal("it takes the standby for off, and so would wait for no copy")
	}
}

func TestABackupNamesALostActorBeforeItsHomeKnowsTheSetting(t *testing.T) {
	t.Parallel()
	s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
	s.setStandby(true)
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 1, 1)
	s.run(copyTime)
	s.standby[dcA] = nil
	s.putBack(old)
	if _, bundle := s.backUp(dcA, func() {}); len(bundle.GetOmitted()) != 1 {
		t.Fatalf("left out: the backup has {%v}", bundle)
	}
}

func TestAFormerHomeDoesNotVouchForWhatAnEarlierReleaseErased(t *testing.T) {
	s := newFailoverStage(t)
	s.adoptWithoutRecovery(s.standbyOf(dcA))
	s.cut[dcA] = false
	s.run(3 * time.Second)
	s.setStandby(false)
	for dc := range wire.DC(len(s.leaders)) {
		delete(s.disk(dc), string(lead.Copies)+savedKey)
		s.disk(dc)[string(lead.Coverage)+lead.Number(uint64(dcA))+"default"] = wire.Marshal(&wire.Coverage{ErasedUnder: s.standbyVersion})
		s.leadOn(t, dc, s.disk(dc), false)
	}
	s.setStandby(true)
	s.run(prologue)
	s.wantNoEmptyStart()
}

func TestTurningTheStandbyOnEndsNoHoldOnACopyFromBeforeAnOff(t *testing.T) {
	for name, declaredFirst := range map[string]bool{"after the declaration": true, "before it": false} {
		t.Run(name, func(t *testing.T) {
			s := newLocalStage(t)
			s.drops = func(f wire.Frame) bool { _, release := f.Body.(*wire.ReleaseCopies); return release }
			s.setStandby(false)
			s.put("two")
			file := s.homeBackUp()
			if s.cut[dcA] = true; !declaredFirst {
				s.setStandby(true)
			}
			s.loseHome()
			s.setStandby(true)
			if s.run(copyTime); s.call(s.latest().Home) != nil {
				t.Fatal("not held: a write would shut its backup out")
			}
			s.wantOffer(file, 5, false, wire.Verdict_RESTORED)
		})
	}
}
