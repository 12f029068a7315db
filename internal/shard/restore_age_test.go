package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// homeBackup is one file.
type homeBackup struct {
	header *wire.BackupHeader
	bundle *wire.Bundle
}

// homeBackUp dates a backup by the stage's wall clock, as the command does.
func (s *backupStage) homeBackUp() homeBackup {
	taken := s.wall()
	header, bundle := s.backUp(0, func() {})
	header.Taken = taken
	return homeBackup{header, bundle}
}

func (s *backupStage) homeRestore(file homeBackup, token uint64, questions int) wire.Verdict_Kind {
	s.header, s.bundle = file.header, file.bundle
	return s.restore(token, questions)
}

// homeFill returns the byte with which the state that the actor next wakes with was written, or 0 if it is held.
func (s *backupStage) homeFill() byte {
	h := s.call(0)
	if h == nil {
		return 0
	}
	return entryOf(h.woken.Entries, "u0")[0]
}

// A restore "replaces older state that disks have left only if the backup is newer than all of that".
// The operator restores two files, newest first. The first is interrupted, and is run again after the second.
func TestAnOlderBackupNeverReplacesWhatTheDisksLeft(t *testing.T) {
	inBothFormats(t, testAnOlderBackupNeverReplacesWhatTheDisksLeft)
}

func testAnOlderBackupNeverReplacesWhatTheDisksLeft(t *testing.T, format fileFormat) {
	for name, interrupted := range map[string]bool{"the newest file first": false, "the newest file interrupted": true} {
		story := func(t *testing.T, s *backupStage, _ bool) {
			s.onRing = func(*host, *wire.Ring) {}
			s.run(time.Second)
			oldest := s.homeBackUp() // has 1s
			s.run(time.Second)
			s.write(s.call(0), 2, savedPages)
			s.run(3 * time.Second)
			disks := s.copyDisk(0) // have 2s
			s.write(s.call(0), 3, savedPages)
			s.run(time.Second)
			newest := s.homeBackUp() // has 3s
			s.putBack(disks)

			if got := s.homeRestore(format(oldest), 1, 2*savedPages); got != wire.Verdict_NEWER {
				t.Fatalf("the oldest file alone gets %v", got)
			}
			if interrupted {
				s.homeRestore(format(newest), 2, savedPages-1)
				s.run(wire.MaxTimeout)
			} else {
				s.homeRestore(format(newest), 2, 2*savedPages)
			}
			second := s.homeRestore(format(oldest), 3, 2*savedPages)
			if second == wire.Verdict_RESTORED {
				t.Fatal("the oldest file has replaced newer state, and the actor may now serve it")
			}
			again := s.homeRestore(format(newest), 4, 2*savedPages)
			if fill := s.homeFill(); fill != 3 {
				t.Fatalf("the actor wakes with write %d, though its disks had write 2 and a backup has write 3: the oldest file got %v, and the newest then %v",
					fill, second, again)
			}
		}
		t.Run(name, func(t *testing.T) { inBothVersions(t, story) })
	}
}

// An actor is restored, sleeps on, and then runs and is backed up again. Its disks then go back to while it slept.
// They have left it older state of which it has not been told, so a hold must hold it, and the newer backup must replace that.
func TestANewerBackupReplacesRestoredStateThatDisksWentBackTo(t *testing.T) {
	for name, woken := range map[string]bool{"it ran before the disks were copied": true, "it slept until then": false} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			s.run(time.Second)
			first := s.homeBackUp()
			s.wipe()
			if got := s.homeRestore(first, 1, 2*savedPages); got != wire.Verdict_RESTORED {
				t.Fatal(got)
			}
			if woken {
				s.tell(s.call(0))
			}
			s.run(3 * time.Second)
			disks := s.copyDisk(0)
			s.tell(s.call(0))
			s.write(s.call(0), 2, savedPages)
			s.run(time.Second)
			second := s.homeBackUp()
			s.putBack(disks)

			s.hold(true)
			if s.call(0) != nil {
				t.Error("the actor is woken under the hold, before a restore has reached it")
			}
			verdict := s.homeRestore(second, 2, 2*savedPages)
			if fill := s.homeFill(); fill != 2 {
				t.Errorf("the restore says %v, and the actor wakes with write %d, though the backup has write 2", verdict, fill)
			}
		})
	}
}

// The backup has a write that the first loss took. Only an actor that has written between the losses has newer state.
func TestASecondLossMakesNoSleepersStateNewer(t *testing.T) {
	inBothFormats(t, testASecondLossMakesNoSleepersStateNewer)
}

func testASecondLossMakesNoSleepersStateNewer(t *testing.T, format fileFormat) {
	for name, writes := range map[string]bool{"it sleeps": false, "it writes in between": true} {
		t.Run(name, func(t *testing.T) {
			var file homeBackup
			s, _ := newRollbackStage(t, func(s *backupStage) { s.run(time.Second); file = s.homeBackUp() }) // has 2s
			want := byte(2)
			if writes {
				want = 3
				s.write(s.call(0), want, savedPages)
				s.run(time.Second)
			}
			s.putBack(s.copyDisk(0))
			if losses := len(s.leaders[0].home.Losses().Losses); losses != 2 {
				t.Fatalf("%d losses", losses)
			}
			left := s.homeBackUp() // of what the losses have left, which must not pass for newer either
			s.homeRestore(format(file), 1, 2*savedPages)
			s.homeRestore(format(left), 2, 2*savedPages)
			if fill := s.homeFill(); fill != want {
				t.Fatalf("wrong state: the actor wakes with write %d, and the newest is %d", fill, want)
			}
		})
	}
}

func TestNoNumberOfLossesMakesASleepersStateNewer(t *testing.T) {
	t.Parallel()
	inBothFormats(t, testNoNumberOfLossesMakesASleepersStateNewer)
}

func testNoNumberOfLossesMakesASleepersStateNewer(t *testing.T, format fileFormat) {
	const losses = 20
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	h := s.call(0)
	h.saves++
	s.say(h, &wire.Save{ // or its alarm would wake it
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Entries: []*wire.Entry{{Key: []byte(wire.DueKey), Deleted: true}},
	})
	s.run(2 * time.Second)
	old := s.copyDisk(0)
	s.write(h, 2, savedPages)
	s.run(time.Second)
	file := s.homeBackUp()
	s.putBack(old)
	for range losses - 1 {
		s.putBack(s.copyDisk(0))
	}
	if all := s.leaders[0].Losses().Losses; all[len(all)-1].Number != losses {
		t.Fatalf("%d losses", all[len(all)-1].Number)
	}
	if got := s.homeRestore(format(file), 1, 2*savedPages); s.homeFill() != 2 {
		t.Fatalf("wrong state: the actor wakes without the write that the backup has, and the restore gets %v", got)
	}
}
