package shard

import (
	"testing"
	"time"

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

func TestAnInterruptedRestoreCanBeRepeatedAfterARelease(t *testing.T) {
	knownbug.Expect(t, "interrupted-restore-is-shut-out", "shut out: the backup's verdict is")
	s, file := newHalfRestoredStage(t)
	s.hold(false)
	s.wantRestorableAfterACall(file)
}

func TestTheFenceAfterARejoinFollowsAMove(t *testing.T) {
	knownbug.Expect(t, "answered-call-runs-after-loss", "its next home fences nothing")
	s := &failoverStage{backupStage: newStageOfFive(t)}
	s.cutPower(dcA)
	s.run(prologue)
	if s.moveTo(dcB); s.latest().Home != dcB || s.leaders[dcA].dir.RejoinFence() == 0 {
		t.Fatal("it did not move in time")
	}
	if s.leaders[dcB].dir.RejoinFence() == 0 {
		t.Fatal("its next home fences nothing")
	}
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

// Nothing reaches the founders, so the others go on without them, as after their retirement.
func TestTwoFormerVotersOnImagesGiveNoKeyASecondActor(t *testing.T) {
	knownbug.Expect(t, "retired-founders-serve-again", "one key has the actors")
	s := growthStage{newStageOf(t, "ab", 1), t}
	founded, images := s.cluster, []memory{s.copyDisk(dcA), s.copyDisk(dcB)}
	s.addDatacenter()
	s.addDatacenter()
	s.askForVoters(newVoters)
	s.awaitVoters(newVoters)
	s.run(prologue)
	s.cluster, s.drops = founded, func(f wire.Frame) bool { return oldVoters.Has(f.From.DC()) != oldVoters.Has(f.To.DC()) }
	s.run(2 * remote)
	s.restartOn(dcA, images[dcA])
	s.restartOn(dcB, images[dcB])
	s.run(2 * prologue)
	s.claim(dcA)
	s.claim(dcC)
	s.run(time.Second)
	if a, c := s.leaders[dcA].dir.Binding(grownKey), s.leaders[dcC].dir.Binding(grownKey); a != nil && c != nil && a.Id != c.Id && s.leaders[dcA].Waiting() == nil {
		t.Fatalf("one key has the actors %s and %s", a.Id, c.Id)
	}
}

func TestARestartAfterAReleaseKeepsNoFileOfAnActorThatThenMoves(t *testing.T) {
	knownbug.Expect(t, "released-loss-still-fails-backups", `with a restart \(true\), a file is kept`)
	for _, restart := range []bool{false, true} {
		s := &backupStage{stage: newStageOf(t, fiveNames, 3), T: t}
		s.setStandby(true)
		s.run(prologue)
		s.write(s.call(dcA), 1, 1)
		s.run(copyTime)
		s.onRing = func(*host, *wire.Ring) {}
		file := s.fileOfA()
		s.wipe()
		s.run(receiptsExpire)
		h := s.call(dcA)
		s.tell(h)
		s.write(h, 2, 1)
		if s.hold(false); restart {
			s.restart(dcA)
			s.run(2 * prologue)
		}
		if err := s.moveTo(dcB); err != nil {
			t.Fatal(err)
		}
		if s.keeps(file, time.Hour) {
			t.Fatalf("with a restart (%v), a file is kept after the release", restart)
		}
	}
}
