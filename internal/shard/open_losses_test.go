package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAnAnsweredLocalWriteOutlivesItsHome(t *testing.T) {
	knownbug.Expect(t, "home-destroyed", `not recovered: page 0 .* starts with "\\x01"`)
	s := newCopiedStage(t, 1)
	s.cut[dcA] = true
	s.write(s.call(dcA), 2, 1)
	if page := entryOf(s.wakeAgain(dcA).Entries, "u0"); page[0] != 2 {
		t.Fatal("the write was not saved")
	}
	s.destroyDatacenter(dcA, receiptsExpire)
	s.run(copyTime)
	s.wantPages(2, 1)
}

func TestAFailoverEndsNoHoldForARestore(t *testing.T) {
	knownbug.Expect(t, "failed-over-actor-is-not-held", "not held: its hook may shut its backup out")
	s := newFailoverStage(t)
	s.wipeHomeAndStandby()
	s.failOver()
	if s.call(s.latest().Home) != nil {
		t.Fatal("not held: its hook may shut its backup out")
	}
}

func TestAnActorIsHeldThoughItsHomeAndNewStandbyWereCutOffBeforeTheirLoss(t *testing.T) {
	knownbug.Expect(t, "unseeded-standby-starts-actors-empty", "not held: it had state, and the error is <nil>")
	s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
	s.setStandby(true)
	s.run(prologue)
	next := s.anyBut(s.standbyOf(dcA))
	inside := func(a wire.Addr) bool { return a.DC() == dcA || a.DC() == next }
	s.create(savedKey)
	s.run(copyTime)
	s.drops = func(f wire.Frame) bool { return inside(f.From) != inside(f.To) }
	s.leaders[dcA].t.StandbyTimeout = 10 * time.Second
	s.run(20 * time.Second)
	s.create(savedKey, []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}})
	if s.run(copyTime); !s.leaders[next].holder.HasCopy(savedKey) {
		t.Fatal("the new standby has no copy")
	}
	s.cut[next] = true
	s.destroyDatacenter(dcA, prologue)
	s.destroyDatacenter(next, 0)
	s.run(prologue)
	if err := s.tryCall(s.anyBut(), savedKey).Error; err.GetCode() != wire.CodeHeld {
		t.Fatalf("not held: it had state, and the error is %v", err)
	}
}

// wantRestorableAfterACall lets a call write unless the actor is held, and then restores a file.
func (s *backupStage) wantRestorableAfterACall(file homeBackup) {
	s.Helper()
	if h := s.call(dcA); h != nil {
		s.tell(h)
		s.write(h, 3, 1)
	}
	if verdict := s.homeRestore(file, 2, 2*savedPages); verdict != wire.Verdict_RESTORED {
		s.Fatalf("shut out: the backup's verdict is %v", verdict)
	}
}

func TestAnActorIsHeldIfItsHomesDisksGoBackToBeforeItWasMade(t *testing.T) {
	knownbug.Expect(t, "hold-comes-too-late", "shut out: the backup's verdict is")
	s := &backupStage{stage: newStage(t, 3), T: t}
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 1, 1)
	file := s.homeBackUp()
	s.putBack(old)
	s.wantRestorableAfterACall(file)
}

func TestAnInterruptedRestoreCanBeRepeatedAfterARelease(t *testing.T) {
	knownbug.Expect(t, "interrupted-restore-is-shut-out", "shut out: the backup's verdict is")
	s, file := newHalfRestoredStage(t)
	s.hold(false)
	s.wantRestorableAfterACall(file)
}

// loneRollback has a lone datacenter's disks go back to before a story, and its hosts restart.
func loneRollback(t *testing.T, story func(*backupStage)) *wire.Answer {
	s := &backupStage{stage: newStageOf(t, "a", 1), T: t}
	s.write(s.call(dcA), 1, 1)
	old := s.copyDisk(dcA)
	story(s)
	s.takeOver(old.data)
	return s.tryCall(dcA, savedKey)
}

func TestADestroyOutlastsALoneDatacentersRollback(t *testing.T) {
	knownbug.Expect(t, "forgotten-destroy-runs-on", "the destroyed actor runs")
	answer := loneRollback(t, func(s *backupStage) {
		if s.change(wire.Op_DESTROY); !s.latest().Destroyed {
			t.Fatal("it was not destroyed")
		}
	})
	if answer.Host != 0 {
		t.Fatal("the destroyed actor runs")
	}
}

func TestALoneDatacenterRepeatsNoGenerationThoughItsHostsRestart(t *testing.T) {
	knownbug.Expect(t, "lone-datacenter-repeats-generations", `generation \d+ follows`)
	var last uint64
	answer := loneRollback(t, func(s *backupStage) {
		s.takeOver(s.copyDisk(dcA).data)
		last = s.wakeAgain(dcA).Generation
	})
	if answer.Host != 0 && answer.Generation <= last {
		t.Fatalf("generation %d follows %d", answer.Generation, last)
	}
}

// Tasks go on only from a copy that is said to be the newest.
func TestAWholeCopyIsCalledTheNewestThoughItsHolderHasRestarted(t *testing.T) {
	knownbug.Expect(t, "restart-fails-whole-tasks", `with a restart \(true\), a whole copy`)
	for _, restart := range []bool{false, true} {
		s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
		s.setStandby(true)
		s.run(prologue)
		s.create(savedKey, []*wire.Entry{{Key: []byte("u"), Value: []byte("v")}})
		if s.run(copyTime); restart {
			s.restart(s.standbyOf(dcA))
		}
		s.wipe()
		s.run(receiptsExpire)
		s.hold(false)
		if !s.call(dcA).woken.NewestCopy {
			t.Fatalf("with a restart (%v), a whole copy is not called the newest", restart)
		}
	}
}

func TestAnActorThatFailedOverSixTimesIsHeldOnceItsFirstHomeIsLost(t *testing.T) {
	knownbug.Expect(t, "second-failover-hid-a-loss", "not held: its hook may shut its backup out")
	s := newFailoverStage(t)
	standby := s.standbyOf(dcA)
	for range directory.MaxEarlierAdoptions + 2 {
		s.failOverUnrecovered(standby)
	}
	s.lead(t, standby, true)
	s.run(2 * prologue)
	s.lose(dcA, s.latest().Home)
	s.run(4 * prologue)
	s.drops = nil
	if s.run(10 * time.Second); s.call(s.latest().Home) != nil {
		t.Fatal("not held: its hook may shut its backup out")
	}
}

func TestAnImportFillsAnActorThatAnEarlyCallHasMade(t *testing.T) {
	knownbug.Expect(t, "import-loses-a-race", "wrong verdict: .*TAKEN")
	s := newBackupStage(t)
	s.change(wire.Op_DESTROY)
	s.call(dcA)
	s.wantImport(false, wire.Verdict_RESTORED)
}

func TestAFounderOnAnExactImageGivesNoKeyASecondActor(t *testing.T) {
	knownbug.Expect(t, "founder-goes-back-to-being-alone", "one key has the actors")
	s, _ := forkInACut(t, 2)
	if a, b := s.leaders[dcA].dir.Binding(grownKey), s.leaders[dcB].dir.Binding(grownKey); a != nil && b != nil && a.Id != b.Id {
		t.Fatalf("one key has the actors %s and %s", a.Id, b.Id)
	}
}
