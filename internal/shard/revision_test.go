package shard

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// fileFormat turns a backup into the file that some build would have written.
type fileFormat func(homeBackup) homeBackup

// inBothFormats runs a test with files that have revisions, and with an older build's, which only their times can order.
func inBothFormats(t *testing.T, test func(*testing.T, fileFormat)) {
	t.Run("with revisions", func(t *testing.T) { test(t, func(file homeBackup) homeBackup { return file }) })
	t.Run("with only times", func(t *testing.T) {
		test(t, func(file homeBackup) homeBackup {
			file.bundle = file.bundle.CloneVT()
			for _, a := range file.bundle.Actors {
				a.Revision = nil
			}
			return file
		})
	})
}

// newClockStage is for stories in which the nodes' clocks go back, so that all times are in the wrong order.
func newClockStage(t *testing.T) *backupStage {
	s := &backupStage{stage: newStage(t, 3), T: t}
	s.onRing, s.wallError = func(*host, *wire.Ring) {}, 100*time.Hour
	s.write(s.call(dcA), 1, savedPages)
	s.header, s.bundle = s.backUp(dcA, func() {})
	return s
}

func (s *backupStage) setClocksBack() {
	s.wallError -= time.Hour
	s.run(time.Second)
}

// fileThenSetBack takes a backup of a, and then sets the clocks back.
func (s *backupStage) fileThenSetBack() homeBackup {
	s.run(time.Second)
	defer s.setClocksBack()
	return s.backUpAt(0)
}

func (s *backupStage) wantRestore(file homeBackup, want wire.Verdict_Kind) {
	s.Helper()
	if got := s.homeRestore(file, uint64(s.now), 4*savedPages); got != want {
		s.Fatalf("wrong state: the restore gets %v, and not %v", got, want)
	}
}

func (s *backupStage) wantFill(want byte) {
	s.Helper()
	if got := s.homeFill(); got != want {
		s.Fatalf("wrong state: the actor wakes with write %d, and not %d", got, want)
	}
}

func TestANewerBackupIsRestoredThoughTheClocksWentBack(t *testing.T) {
	t.Parallel()
	s := newClockStage(t)
	s.run(time.Second)
	old := s.copyDisk(dcA)
	s.setClocksBack()
	s.write(s.call(dcA), 2, savedPages)
	file := s.fileThenSetBack()
	s.putBack(old)
	s.wantRestore(file, wire.Verdict_RESTORED)
	s.wantFill(2)
}

// A slow backup begins. Another is taken, or the disks are copied. The actor writes, and only then does the first read it.
func TestABackupIsNotRankedByItsStart(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]bool{"another backup": true, "old disks": false} {
		t.Run(name, func(t *testing.T) {
			s := newClockStage(t)
			began := s.wall() + uint64(s.wallError.Milliseconds())
			s.run(time.Second)
			quick, old := s.backUpAt(0), s.copyDisk(dcA)
			s.write(s.call(dcA), 2, savedPages)
			slow := s.backUpAt(0)
			slow.header.Taken = began
			if wiped {
				s.wipe()
				s.wantRestore(slow, wire.Verdict_RESTORED)
				s.wantRestore(quick, wire.Verdict_RESTORED_BEFORE)
			} else {
				s.putBack(old)
				s.wantRestore(slow, wire.Verdict_RESTORED)
			}
			s.wantFill(2)
		})
	}
}

// Each story leads from write 1 to a later state with 2, and returns a file of that.
func TestTheNewestFileWinsThoughTheClocksWentBack(t *testing.T) {
	t.Parallel()
	writeAndBackUp := func(s *backupStage) homeBackup {
		s.write(s.call(dcA), 2, savedPages)
		return s.fileThenSetBack()
	}
	for name, story := range map[string]func(*backupStage, homeBackup) homeBackup{
		"a write": func(s *backupStage, _ homeBackup) homeBackup { return writeAndBackUp(s) },
		"a move away and back": func(s *backupStage, _ homeBackup) homeBackup {
			_ = s.moveTo(dcB)
			s.write(s.call(dcB), 2, savedPages)
			_ = s.moveTo(dcA)
			return s.fileThenSetBack()
		},
		"a fresh start": func(s *backupStage, _ homeBackup) homeBackup {
			s.wipeAndRelease()
			return writeAndBackUp(s)
		},
		"a restore": func(s *backupStage, older homeBackup) homeBackup {
			s.wipe()
			s.wantRestore(older, wire.Verdict_RESTORED)
			return writeAndBackUp(s)
		},
		"salvage": func(s *backupStage, _ homeBackup) homeBackup {
			s.write(s.call(dcA), 2, savedPages)
			return s.salvage(dcA)
		},
		"salvage of an arriving copy": func(s *backupStage, _ homeBackup) homeBackup {
			s.write(s.call(dcA), 2, savedPages)
			s.moveWithOnlyPages(nil)
			s.drops = func(f wire.Frame) bool { _, isCopied := f.Body.(*wire.Copied); return isCopied }
			s.run(2 * wire.MaxTimeout)
			return s.salvage(dcB)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newClockStage(t)
			older := s.fileThenSetBack()
			newer := story(s, older)
			s.wipe()
			s.wantRestore(older, wire.Verdict_RESTORED)
			s.wantRestore(newer, wire.Verdict_RESTORED)
			s.wantRestore(older, wire.Verdict_RESTORED_BEFORE)
			s.wantFill(2)
		})
	}
}

// The actor is read after it has been restored, and its host saves that. Neither file of it is any newer for that.
func TestRestoredStateKeepsItsRevision(t *testing.T) {
	t.Parallel()
	s := newClockStage(t)
	older := s.fileThenSetBack()
	s.write(s.call(dcA), 2, savedPages)
	newer := s.fileThenSetBack()
	s.wipe()
	s.wantRestore(older, wire.Verdict_RESTORED)
	s.tell(s.call(dcA))
	copies := []homeBackup{s.fileThenSetBack(), s.salvage(dcA)}
	s.putBack(s.copyDisk(dcA))
	s.wantRestore(newer, wire.Verdict_RESTORED)
	for _, file := range copies {
		s.wantRestore(file, wire.Verdict_RESTORED_BEFORE)
	}
	s.wantFill(2)
}

func TestAnOverwriteStandsThoughTheClocksWentBack(t *testing.T) {
	t.Parallel()
	s := newClockStage(t)
	first := s.fileThenSetBack()
	s.write(s.call(dcA), 2, savedPages)
	second := s.fileThenSetBack()
	s.overwrite(first, 1, 2*savedPages)
	s.wantRestore(second, wire.Verdict_RESTORED_BEFORE)
	state := first.bundle.Actors[0] // its alarm would wake the actor
	state.Entries = slices.DeleteFunc(state.Entries, func(e *wire.Entry) bool { return string(e.Key) == wire.DueKey })
	s.wallError += 10 * time.Hour
	s.overwrite(first, 2, 2*savedPages)
	between := s.fileThenSetBack()
	s.overwrite(second, 3, 2*savedPages) // the actor has not run since the last
	s.wantRestore(between, wire.Verdict_RESTORED_BEFORE)
	s.wantFill(2)
}

func TestAnActorThatNeededABackupIsNamedThoughTheClocksWentBack(t *testing.T) {
	t.Parallel()
	s := newClockStage(t)
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, savedPages)
	needed := s.fileThenSetBack()
	s.putBack(old)
	s.write(s.call(dcA), 3, savedPages)
	s.wantRestore(needed, wire.Verdict_WRITTEN_SINCE)
	s.wantRestore(s.fileThenSetBack(), wire.Verdict_NEWER)
}

// Here the clocks are right, and the generations are not: an operator vouches for disks that have forgotten a life.
func TestStatesThatCannotBeOrderedAreLeftAlone(t *testing.T) {
	t.Parallel()
	s := newClockStage(t)
	old := s.diskOf(dcA)
	s.cutPower(dcA)
	s.run(2 * prologue)
	s.write(s.call(dcA), 2, savedPages)
	s.run(time.Second)
	file := s.backUpAt(0)
	s.restartHosts()
	s.serveOnAVouch(old)
	s.write(s.call(dcA), 3, savedPages)
	s.run(time.Second)
	s.cut[dcA] = false
	s.run(2 * prologue)
	s.wantRestore(file, wire.Verdict_UNORDERED)
	s.wantFill(3)
}

// The second copy runs on an operator's word, at far higher generations than the true one.
func TestAFileOfASecondCopyDoesNotReplaceTheTrueOne(t *testing.T) {
	t.Parallel()
	s := newClockStage(t)
	var file homeBackup
	s.writeInASecondCopy(func() { file = s.salvage(dcA) })
	s.wantRestore(file, wire.Verdict_NEWER)
}

func TestSalvageGivesNoRevisionThatMayBeOutOfDate(t *testing.T) {
	s := newBackupStage(t)
	doubtful := func(from, _ []byte) bool { return lead.Table(from[0]) == lead.LastSaves }
	err := home.NewSalvage(s.diskOf(dcA), doubtful, dcA, 0).Each(func(b *wire.Bundle) error {
		if revision := b.Actors[0].Revision; revision != nil {
			t.Errorf("salvage gives the revision %v", revision)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// overtaken is a disk that takes some writes just before a reading of an actor's state begins.
type overtaken struct {
	memory
	writes *memory
}

func (o overtaken) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if lead.Table(from[0]) == lead.States && bytes.HasSuffix(from, []byte(wire.RestorationKey)) {
		maps.Copy(o.memory, *o.writes)
		*o.writes = nil
	}
	o.memory.Scan(from, to, visit)
}

func TestABackupHasTheRevisionOfTheStateThatItRead(t *testing.T) {
	s := newClockStage(t)
	old := s.diskOf(dcA)
	s.write(s.call(dcA), 2, savedPages)
	want, writes := s.backUpAt(0).bundle.Actors[0].Revision, s.diskOf(dcA)
	s.leaders[dcA].t.Reader = overtaken{old, &writes}
	got := s.backUpAt(0).bundle.Actors[0]
	if fill := entryOf(got.Entries, "u0")[0]; fill != 2 || got.Revision.Seq != want.Seq {
		t.Fatalf("wrong revision: write %d has %v, and write 2 should have %v", fill, got.Revision, want)
	}
}
