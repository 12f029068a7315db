package shard

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"berth.dev/berth/internal/ops/backup"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// takeFile backs up a, with the actors that have left during the round.
func (s *backupStage) takeFile(out io.Writer, round time.Duration) *backup.Taker {
	taker := backup.NewTaker(out, s.wall(), backup.Options{Round: round})
	for m := taker.Next(); m != nil; m = taker.Next() {
		if err := taker.Take(m, s.ask(s.named(m.Datacenter, dcA), m).(*wire.BackedUp)); err != nil {
			s.Fatal(err)
		}
	}
	return taker
}

func (s *backupStage) fileOfA() []byte {
	var file bytes.Buffer
	if s.takeFile(&file, time.Hour).Actors != 1 {
		s.Fatal("the file lacks the actor")
	}
	return file.Bytes()
}

// keeps reports whether a backup of a that is taken now leaves an earlier file alone.
func (s *backupStage) keeps(file []byte, round time.Duration) bool {
	s.run(time.Second)
	taker := s.takeFile(io.Discard, round)
	earlier, err := backup.NewReader(bytes.NewReader(file))
	if err != nil {
		s.Fatal(err)
	}
	checker := backup.NewChecker(taker, earlier)
	for m := checker.Next(); m != nil && err == nil; m = checker.Next() {
		if dc := s.named(m.Datacenter, dcA); s.cut[dc] {
			err = checker.Fail(m, errors.New("cut off"))
		} else {
			err = checker.Take(m, s.ask(dc, m).(*wire.BackedUp))
		}
	}
	if err != nil {
		s.Fatal(err)
	}
	return taker.Failed > 0 || checker.Needed != nil
}

// loseMoveToB moves the actor to b, whose disks then go back to before that.
func (s *backupStage) loseMoveToB() {
	old := s.copyDisk(dcB)
	s.moveTo(dcB)
	s.putBack(old)
}

func TestAFileIsKeptForAnActorThatHasMovedAndLostItsState(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*backupStage){
		"empty disks":         func(s *backupStage) { s.moveTo(dcB); s.lead(s.T, dcB, true); s.run(2 * prologue) },
		"old disks":           (*backupStage).loseMoveToB,
		"it starts afresh":    func(s *backupStage) { s.loseMoveToB(); s.write(s.callUnheld(dcB), 2, 1) },
		"it moves on":         func(s *backupStage) { s.loseMoveToB(); s.moveTo(dcC) },
		"it writes and moves": func(s *backupStage) { s.loseMoveToB(); s.write(s.callUnheld(dcB), 2, 1); s.moveTo(dcC) },
		"it comes back":       func(s *backupStage) { s.loseMoveToB(); s.moveTo(dcA) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			file := s.fileOfA()
			story(s)
			if !s.keeps(file, 0) || !s.keeps(file, time.Hour) {
				t.Fatal("lost state: a backup may replace the only file that has it")
			}
			if s.hold(false); s.keeps(file, 0) || s.keeps(file, time.Hour) {
				t.Fatal("a file is kept after the release")
			}
		})
	}
}

// The actor is no longer where the loss was, and is not empty either.
func TestAFileIsKeptForAnActorThatWasRestoredFromAnOlderOne(t *testing.T) {
	t.Parallel()
	for name, movesFirst := range map[string]bool{"it is restored and moves": false, "it moves and is restored": true} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			s.run(time.Second)
			older := s.homeBackUp()
			s.write(s.call(dcA), 2, 1)
			file := s.fileOfA()
			if s.loseMoveToB(); movesFirst {
				s.moveTo(dcC)
			}
			if got := s.homeRestore(older, 1, 4*savedPages); got != wire.Verdict_RESTORED {
				t.Fatal(got)
			}
			if !movesFirst {
				s.moveTo(dcC)
			}
			if !s.keeps(file, 0) || !s.keeps(file, time.Hour) {
				t.Fatal("lost state: a backup may replace the only file that has it")
			}
			if s.keeps(s.fileOfA(), 0) {
				t.Fatal("a file from after the loss is kept")
			}
			if s.hold(false); s.keeps(file, 0) || s.keeps(file, time.Hour) {
				t.Fatal("a file is kept after the release")
			}
		})
	}
}

// loseWriteAtB leaves the actor in c with older state, and returns the only file that has its last write.
func (s *backupStage) loseWriteAtB(restored bool) []byte {
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	older, old := s.homeBackUp(), s.copyDisk(dcB)
	if s.moveTo(dcB); !restored {
		s.run(2 * time.Second)
		old = s.copyDisk(dcB)
	}
	s.write(s.call(dcB), 2, 1)
	file := s.fileOfA() // the round follows it to b
	s.putBack(old)
	if !restored {
		s.write(s.call(dcB), 3, 1)
	} else if got := s.homeRestore(older, 1, 4*savedPages); got != wire.Verdict_RESTORED {
		s.Fatal(got)
	}
	s.moveTo(dcC)
	return file
}

func TestTheReleaseOfASecondLossFreesNoFileThatTheFirstNeeds(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"it was restored": true, "it went on from older state": false} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			file := s.loseWriteAtB(restored)
			old := s.copyDisk(dcC)
			s.write(s.call(dcC), 4, 1)
			s.putBack(old)
			s.call(dcC) // which marks its state anew
			if s.releaseOf(dcC, false); !s.keeps(file, 0) || !s.keeps(file, time.Hour) {
				t.Fatal("lost state: a backup may replace the only file that has it")
			}
			if s.releaseOf(dcB, false); s.keeps(file, 0) || s.keeps(file, time.Hour) {
				t.Fatal("a file is kept after both releases")
			}
		})
	}
}

// replaceC declares c lost, and starts it on empty disks.
func (s *backupStage) replaceC() {
	s.cut[dcC] = true
	s.run(prologue)
	s.declareLost(dcA, dcC)
	s.cut[dcC] = false
	s.lead(s.T, dcC, true)
	s.run(2 * prologue)
}

func TestTheReleaseOfALostDatacenterFreesNoFileThatAnEarlierLossNeeds(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*backupStage){
		"it is an orphan":        func(*backupStage) {},
		"it is adopted":          func(s *backupStage) { s.call(dcA) },
		"it is adopted by b":     func(s *backupStage) { s.call(dcB) },
		"it writes and moves on": func(s *backupStage) { s.write(s.call(dcA), 4, 1); s.moveTo(dcC) },
	} {
		for _, restored := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", restored: ", restored), func(t *testing.T) {
				s := newBackupStage(t)
				file := s.loseWriteAtB(restored)
				s.replaceC()
				s.releaseOf(dcC, false)
				story(s)
				if !s.keeps(file, 0) || !s.keeps(file, time.Hour) {
					t.Fatal("lost state: a backup may replace the only file that has it")
				}
				if s.releaseOf(dcB, false); s.keeps(file, 0) || s.keeps(file, time.Hour) {
					t.Fatal("a file is kept after both releases")
				}
			})
		}
	}
}

func TestTheReleaseOfALostDatacenterFreesAFileThatNoEarlierLossNeeds(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*backupStage) []byte{
		"the loss came before the file": func(s *backupStage) []byte { s.loseWriteAtB(true); return s.fileOfA() },
		"an earlier home only rejoined": func(s *backupStage) []byte {
			file := s.fileOfA()
			s.moveTo(dcB)
			s.restart(dcB)
			s.run(2 * prologue)
			s.moveTo(dcC)
			return file
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			file := story(s)
			s.replaceC()
			if s.releaseOf(dcC, false); s.keeps(file, 0) {
				t.Fatal("an orphan's file is kept, though every loss since has been released")
			}
			if s.call(dcA); s.keeps(file, 0) {
				t.Fatal("an adopted actor's file is kept, though every loss since has been released")
			}
		})
	}
}

// The actor has left b before b's loss shows, and its adoption clears the stay by which that would be known.
func TestAFileIsKeptForALateLossThatShowsAfterAnAdoption(t *testing.T) {
	t.Parallel()
	s := newStageOfFive(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	file := s.fileOfA()
	s.moveTo(dcB)
	s.restart(dcB)
	s.leaders[dcB].t.Epoch++
	s.run(2 * prologue)
	s.moveTo(dcC)
	s.replaceC()
	s.releaseOf(dcC, false)
	if s.call(dcD); s.keeps(file, 0) {
		t.Fatal("a file is kept, though every loss so far has been released")
	}
	cfg := s.leaders[dcB].t.Config
	cfg.Suspect, cfg.Lost, cfg.LostEpochEnd = true, true, cfg.Epoch
	*s.leaders[dcB] = *Lead(cfg, s.now)
	s.run(2 * prologue)
	if !s.keeps(file, 0) {
		t.Fatal("lost state: a backup may replace the only file that has it")
	}
	if s.releaseOf(dcB, false); s.keeps(file, 0) {
		t.Fatal("a file is kept after both releases")
	}
}

// forgetPastLosses leaves the actor's binding as an older build would have made it.
func (s *backupStage) forgetPastLosses() {
	s.run(time.Second)
	for _, l := range s.leaders {
		var record wire.Record
		l.t.Stored(lead.Bindings, savedKey, &record)
		record.Binding.PastLosses = nil
		l.t.Reader.(memory)[string(lead.Bindings)+savedKey] = wire.Marshal(&record)
	}
}

func TestAFileIsKeptForAnActorThatAnOlderBuildHasMoved(t *testing.T) {
	t.Parallel()
	for name, losesAgain := range map[string]bool{"one loss": false, "two losses": true} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			file := s.loseWriteAtB(true)
			if losesAgain {
				old := s.copyDisk(dcC)
				s.write(s.call(dcC), 4, 1)
				s.putBack(old)
				s.call(dcC) // which marks its state anew
				s.releaseOf(dcC, false)
			}
			if s.forgetPastLosses(); !s.keeps(file, 0) {
				t.Fatal("lost state: a backup may replace the only file that has it")
			}
		})
	}
}

func TestAFileIsKeptWhileTheHomeOfOneOfItsActorsDoesNotAnswer(t *testing.T) {
	s := newBackupStage(t)
	s.moveTo(dcB)
	file := s.fileOfA()
	if s.cut[dcB] = true; !s.keeps(file, 0) {
		t.Fatal("lost state: a backup may replace the only file that has it")
	}
	if s.cut[dcB] = false; s.keeps(file, 0) {
		t.Fatal("a file is kept, though nothing was lost")
	}
}

// The new backup reads nothing from b, since the actor left before its round.
func TestAFileIsKeptForWritesThatAnotherHomeHasLost(t *testing.T) {
	s := newBackupStage(t)
	s.moveTo(dcB)
	s.run(2 * time.Second)
	old := s.copyDisk(dcB)
	s.write(s.call(dcB), 2, 1)
	file := s.fileOfA()
	if s.putBack(old); !s.keeps(file, 0) {
		t.Fatal("lost state: a backup may replace the only file that has it")
	}
	if s.hold(false); s.keeps(file, 0) {
		t.Fatal("a file is kept after the release")
	}
}

func TestAFileThatNoActorNeedsIsReplaced(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*backupStage){
		"nothing":          func(*backupStage) {},
		"a move":           func(s *backupStage) { s.moveTo(dcB) },
		"there and back":   func(s *backupStage) { s.moveTo(dcB); s.moveTo(dcA) },
		"a restart":        func(s *backupStage) { s.moveTo(dcB); s.restart(dcB); s.run(2 * prologue); s.moveTo(dcC) },
		"a destroy":        func(s *backupStage) { s.change(wire.Op_DESTROY) },
		"a successor":      func(s *backupStage) { s.change(wire.Op_DESTROY); s.call(dcA) },
		"a loss elsewhere": func(s *backupStage) { s.lead(s.T, dcB, true); s.run(2 * prologue); s.moveTo(dcB) },
	} {
		t.Run(name, func(t *testing.T) {
			intact := newBackupStage(t)
			afterLoss, _ := newRollbackStage(t, func(*backupStage) {}) // which is before the file, and is never released
			for _, s := range []*backupStage{intact, afterLoss} {
				s.onRing = func(*host, *wire.Ring) {}
				file := s.fileOfA()
				if story(s); s.keeps(file, 0) || s.keeps(file, time.Hour) {
					t.Fatalf("a file is kept, though nothing in it was lost (after a loss: %v)", s == afterLoss)
				}
			}
		})
	}
}

func TestNoNumberOfLaterLossesFreesAFileThatTheFirstNeeds(t *testing.T) {
	t.Parallel()
	s := newBackupStage(t)
	file := s.loseWriteAtB(true)
	for range 20 {
		s.putBack(s.copyDisk(dcC))
	}
	s.call(dcC)
	if s.releaseOf(dcC, false); !s.keeps(file, 0) {
		t.Fatal("lost state: a backup may replace the only file that has it")
	}
	if s.releaseOf(dcB, false); s.keeps(file, 0) {
		t.Fatal("a file is kept after both releases")
	}
}

func TestAMovedActorStaysInABackupUntilItsNewHomeHasOne(t *testing.T) {
	s := newBackupStage(t)
	file := s.fileOfA()
	if err := s.moveTo(dcB); err != nil {
		t.Fatal(err)
	}
	s.run(2 * time.Second)
	if !s.keeps(file, time.Second) && s.takeFile(io.Discard, time.Second).Actors == 0 {
		t.Fatal("no file has the actor")
	}

	ofB := backup.NewTaker(io.Discard, s.wall(), backup.Options{})
	for m := ofB.Next(); m != nil; m = ofB.Next() {
		if err := ofB.Take(m, s.ask(dcB, m).(*wire.BackedUp)); err != nil {
			t.Fatal(err)
		}
	}
	if s.run(time.Second); s.takeFile(io.Discard, time.Second).Actors == 0 {
		t.Fatal("no file has the actor: b's has not been saved")
	}
	s.ask(dcB, backup.NewNotice(ofB).Next())
	s.run(time.Second)
	s.changeLeader(dcA)
	if s.keeps(file, time.Second) || s.takeFile(io.Discard, time.Second).Actors != 0 {
		t.Fatal("a still answers for an actor that b has backed up")
	}
}
