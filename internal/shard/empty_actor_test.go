package shard

import (
	"io"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/states"
	"berth.dev/berth/internal/wire"
)

func TestAnActorIsHeldThoughItsHomeAndNewStandbyWereCutOffBeforeTheirLoss(t *testing.T) {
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
	s := &backupStage{stage: newStage(t, 3), T: t}
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 1, 1)
	file := s.homeBackUp()
	s.putBack(old)
	s.wantRestorableAfterACall(file)
}

func TestAnActorThatARollbackHasEmptiedIsHeldWhereverItMoves(t *testing.T) {
	s := &backupStage{stage: newStage(t, 3), T: t}
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 1, 1)
	s.putBack(old)
	if s.call(dcA) != nil || !s.leaders[dcA].Holding() || s.takeFile(io.Discard, 0).Failed != 1 {
		t.Fatal("not held, or the status or a backup does not say so")
	}
	if err := s.moveTo(dcB); err != nil || s.call(dcB) != nil {
		t.Fatalf("not held after a move, whose error is %v", err)
	}
	if s.releaseOf(dcA, false); s.call(dcB) == nil || s.leaders[dcA].Holding() || s.leaders[dcB].Holding() {
		t.Fatal("still held after the release")
	}
}

// callOnceReleased requires that the actor is held, and returns its host after a release.
func (s *backupStage) callOnceReleased(dc wire.DC) *host {
	s.Helper()
	if h := s.call(dc); h != nil {
		s.Error("not held: its hook may shut its backup out")
		return h
	}
	s.hold(false)
	return s.call(dc)
}

// callUnheld returns the host of an actor that a rollback has emptied, and that release 0.2.0 has let start afresh.
func (s *backupStage) callUnheld(dc wire.DC) *host {
	s.call(dc)
	s.leaders[dc].states.PutNote(states.Of(s.latest()), &wire.Restoration{AsOf: 1, Afresh: true})
	s.run(time.Second)
	return s.call(dc)
}
