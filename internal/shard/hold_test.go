package shard

import (
	"io"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/wire"
)

// read is a call that changes nothing, to an actor that has nothing. Its host saves only that the hook has run.
func (s *backupStage) read(h *host) {
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Entries: []*wire.Entry{{Key: []byte{wire.AgeKey}, Value: make([]byte, 8)}},
	})
	s.run(10 * tick)
}

func TestEachLossHoldsItsActorsUntilItIsReleased(t *testing.T) {
	s := newBackupStage(t)
	for loss := range 2 {
		s.wipe()
		if !s.leaders[dcA].Holding() || s.call(dcA) != nil || !s.leaders[dcA].Holding() { // the status must not wait for a call
			t.Fatalf("not held after loss %d", loss)
		}
		s.hold(false)
		if s.call(dcA) == nil || s.leaders[dcA].Holding() {
			t.Fatalf("held after the release of loss %d", loss)
		}
	}
}

func TestADeclarationHoldsItsOrphans(t *testing.T) {
	s := newBackupStage(t)
	s.declareALost()
	if s.call(dcB) != nil {
		t.Fatal("not held")
	}
	if err := s.moveTo(dcC); err != nil || s.call(dcC) != nil {
		t.Fatalf("not held after a move: %v", err)
	}
	s.hold(false)
	if s.call(dcC) == nil {
		t.Fatal("held after the release")
	}
}

func TestALateReleaseCoversNoLaterLoss(t *testing.T) {
	s := newBackupStage(t)
	s.wipeAndRelease()
	held := s.ask(dcB, new(wire.Hold)).(*wire.Held)
	s.wipe()
	s.ask(dcB, &wire.Hold{Version: held.Decided.Version, Lives: held.Lives})
	s.run(time.Second)
	if s.call(dcA) != nil {
		t.Fatal("not held")
	}
}

func TestAReadAfterAReleaseLeavesTheBackupRestorable(t *testing.T) {
	s := newBackupStage(t)
	s.wipeAndRelease()
	s.read(s.call(dcA))
	if _, bundle := s.backUp(dcA, func() {}); len(bundle.GetActors())+len(bundle.GetOmitted()) > 0 {
		t.Fatalf("an actor with nothing passes for newer than its backup: %v", bundle)
	}
	s.wantVerdict(1, wire.Verdict_RESTORED)
	s.tell(s.call(dcA))
	s.write(s.call(dcA), 2, 1)
	s.wantVerdict(2, wire.Verdict_RESTORED_BEFORE)
}

func TestABackupThatLacksHeldActorsIsNotWhole(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		story func(*backupStage)
		in    wire.DC
	}{
		"empty disks":                 {(*backupStage).wipe, dcA},
		"the replacement":             {func(s *backupStage) { s.declareALost(); s.wipe() }, dcA},
		"the new home":                {func(s *backupStage) { s.declareALost(); s.call(dcB) }, dcB},
		"the replacement, if adopted": {func(s *backupStage) { s.declareALost(); s.call(dcB); s.wipe() }, dcA},
		"an earlier home":             {func(s *backupStage) { s.moveTo(dcB); s.moveTo(dcA); s.declareALost() }, dcB},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			c.story(s)
			if _, bundle := s.backUp(c.in, func() {}); len(bundle.GetOmitted()) != 1 {
				t.Fatalf("whole, though it lacks the actor: %v", bundle)
			}
			s.hold(false)
			if _, bundle := s.backUp(c.in, func() {}); bundle != nil {
				t.Fatalf("not whole after the release: %v", bundle)
			}
		})
	}
}

func TestARestoreOrAReleaseAcceptsOlderState(t *testing.T) {
	s, _ := newRollbackStage(t, func(*backupStage) {})
	s.hold(false)
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, 1)
	s.run(time.Second)
	s.putBack(old)
	before := s.call(dcA).woken
	if before.Accepted {
		t.Fatal("accepted by the release of an earlier loss")
	}
	s.hold(false)
	if after := s.call(dcA).woken; !after.Accepted || after.Generation <= before.Generation {
		t.Fatal("not accepted: the host of an actor that was awake does not hear of the release")
	}

	s.wipe()
	s.wantVerdict(1, wire.Verdict_RESTORED)
	if !s.call(dcA).woken.Accepted {
		t.Fatal("not accepted after a restore")
	}
}

func TestACheckOfADeclarationSavesNothing(t *testing.T) {
	s := newBackupStage(t)
	s.cut[dcC] = true
	s.run(prologue)
	var err *wire.Error
	for range 3 {
		err = s.stepOfDeclaration(dcA, dcC, 0).Error
		s.run(4 * remote)
	}
	if err != nil || s.leaders[dcA].Lost()|s.leaders[dcB].Lost() != 0 {
		t.Fatalf("saved, or refused: %v", err)
	}
}

// A kind with a hook for a destroy notes each generation in which a call had any effect, such as a new connection.
func TestAConnectionLeavesTheBackupRestorable(t *testing.T) {
	s := newBackupStage(t)
	s.wipeAndRelease()
	h := s.call(dcA)
	h.saves++
	s.say(h, &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: []*wire.Entry{
		{Key: []byte{wire.AgeKey}, Value: make([]byte, 8)},
		{Key: []byte{wire.ConnectionPrefix, 1}},
		{Key: []byte(wire.ChangedKey), Value: make([]byte, 8)},
	}})
	s.run(10 * tick)
	s.wantVerdict(1, wire.Verdict_RESTORED)

	// The restore stopped a generation that had saved. The next goes on from its last Save, and that is no sign of a loss.
	losses := len(s.leaders[dcA].home.Losses().Losses)
	h = s.call(dcA)
	if entryOf(h.woken.Entries, string([]byte{wire.ConnectionPrefix, 1})) != nil {
		t.Fatal("a connection has outlasted the restore")
	}
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 1, LastSave: h.woken.LastSave,
		Entries: []*wire.Entry{{Key: []byte("u0"), Value: []byte{2}}},
	})
	s.run(time.Second)
	if fill := entryOf(s.wakeAgain(dcA).Entries, "u0")[0]; fill != 2 || len(s.leaders[dcA].home.Losses().Losses) != losses {
		t.Fatalf("the Save after the restore is refused, or taken for a loss: the actor has write %d", fill)
	}
}

// The shard cannot finish its rejoin while c is cut off, so nobody has been shown its loss when the operator releases another.
func TestAReleaseCoversNoLossThatIsYetToBeFound(t *testing.T) {
	releaseDuring := func(s *backupStage, loss func()) {
		s.cut[dcC] = true
		loss()
		if s.leaders[dcA].dir.Waiting() == nil {
			s.Fatal("the shard does not wait")
		}
		s.hold(false)
		s.ask(dcA, &wire.Hold{Decided: s.leaders[dcB].dir.Holds().Decided}) // the command tells each datacenter in reach
		s.cut[dcC] = false
		s.run(2 * prologue)
	}
	t.Run("empty disks", func(t *testing.T) {
		s := newStageOfFive(t)
		if releaseDuring(s, s.wipe); s.call(dcA) != nil {
			t.Fatal("not held")
		}
		if s.hold(false); s.call(dcA) == nil {
			t.Fatal("held after its own release")
		}
	})
	t.Run("old disks", func(t *testing.T) {
		s := newStageOfFive(t)
		old := s.copyDisk(dcA)
		s.write(s.call(dcA), 2, 1)
		if releaseDuring(s, func() { s.putBack(old) }); s.call(dcA).woken.Accepted {
			t.Fatal("not held: older state is accepted")
		}
	})
}

// lacksWritesOf reports whether a backup that is taken now must leave an earlier file alone.
func (s *backupStage) lacksWritesOf(earlier *wire.Bundle) bool {
	taker := backup.NewTaker(io.Discard, s.wall(), backup.Options{})
	for m := taker.Next(); m != nil; m = taker.Next() {
		if err := taker.Take(m, s.ask(dcA, m).(*wire.BackedUp)); err != nil {
			s.Fatal(err)
		}
	}
	return taker.MayLackWritesOf(earlier)
}

func TestABackupKnowsWhichEarlierOnesHaveWritesThatItLacks(t *testing.T) {
	var between homeBackup
	s, _ := newRollbackStage(t, func(s *backupStage) { between = s.homeBackUp() })
	if !s.lacksWritesOf(between.bundle) {
		t.Fatal("lost write: a backup may replace the only file that has it")
	}
	if s.lacksWritesOf(s.bundle) || s.lacksWritesOf(s.homeBackUp().bundle) {
		t.Fatal("a file is kept that is older than the disks, or newer than the loss")
	}
	if s.hold(false); s.lacksWritesOf(between.bundle) {
		t.Fatal("a file is kept after the release")
	}
}

func TestARestartKeepsNoBackupFromBeingReplaced(t *testing.T) {
	s := newBackupStage(t)
	s.write(s.call(dcA), 2, 1)
	last := s.homeBackUp()
	s.restart(dcA)
	s.run(2 * prologue)
	if s.lacksWritesOf(last.bundle) {
		t.Fatal("a file is kept, though nothing was lost")
	}
}

// The backup is whole, since the actor has been restored, but from an older file than the one that it would replace.
func TestABackupAfterEmptyDisksKeepsTheLastFileUntilTheRelease(t *testing.T) {
	s := newBackupStage(t)
	s.write(s.call(dcA), 2, 1)
	last := s.homeBackUp()
	s.wipe()
	if s.wantVerdict(1, wire.Verdict_RESTORED); !s.lacksWritesOf(last.bundle) {
		t.Fatal("lost write: a backup may replace the only file that has it")
	}
	if s.hold(false); s.lacksWritesOf(last.bundle) {
		t.Fatal("a file is kept after the release")
	}
}

// That is the runbook's order. The replacement has no actors to hold.
func TestAReplacementNeedsNoSecondRelease(t *testing.T) {
	s := newBackupStage(t)
	s.declareALost()
	s.cut[dcA] = true
	s.hold(false)
	s.cut[dcA] = false
	if s.wipe(); s.leaders[dcA].dir.Waiting() != nil || s.leaders[dcA].Holding() {
		t.Fatal("the replacement waits, or reports a hold")
	}
}

// A browser's socket reconnects by itself, and a read is repeated. The kind has a hook for a destroy.
func TestASocketAndAFenceLeaveTheBackupRestorable(t *testing.T) {
	s := newBackupStage(t)
	s.wipe()
	s.hold(false)
	h := s.call(dcA)
	s.read(h)
	h.saves++
	s.say(h, &wire.Save{Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves, Entries: []*wire.Entry{
		{Key: []byte(wire.ChangedKey), Value: make([]byte, 8)},
		{Key: []byte{wire.ConnectionPrefix, 1}},
		{Key: append([]byte{wire.ReceiptPrefix}, make([]byte, 8)...), Value: make([]byte, wire.ReceiptHeader)},
	}})
	s.run(10 * tick)
	if verdict := s.restore(1, 2*savedPages); verdict != wire.Verdict_RESTORED {
		t.Fatalf("no handler has written since the loss, and the restore's verdict is %v", verdict)
	}
}
