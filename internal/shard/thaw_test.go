package shard

import (
	"bytes"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

// freeze lets a successor take over from a's leader. The function that it returns thaws that leader, gives it the Save that
// waited for it if there is one, and returns its disk with all that it has then appended to its own log.
func (s *backupStage) freeze() (thaw func(waited *wire.Save, from wire.Addr) disk) {
	frozen, own := s.leaders[dcA], s.leaders[dcA].t.Reader.(memory)
	s.leadOn(s.T, dcA, s.copyDisk(dcA).data, false)
	s.run(time.Second)
	return func(waited *wire.Save, from wire.Addr) disk {
		frozen.t.Transmit = func(wire.Frame) {}
		frozen.t.Propose = func(b kv.Batch) {
			if err := b.Each(own.write); err != nil {
				s.Fatal(err)
			}
		}
		if waited != nil {
			frozen.Receive(s.now, wire.Frame{From: from, To: wire.LeaderAddr(dcA), Body: waited})
		}
		frozen.Settle(s.now)
		return disk{dcA, own, s.wall()}
	}
}

func nextSave(h *host, with byte) *wire.Save {
	return &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves + 1,
		Entries: []*wire.Entry{{Key: []byte("u0"), Value: bytes.Repeat([]byte{with}, 8)}},
	}
}

// The successor's disks are lost, and only a backup has what it acknowledged.
func TestAThawedLeadersDiskIsOlderThanABackupOfItsSuccessor(t *testing.T) {
	t.Parallel()
	inBothFormats(t, testAThawedLeadersDiskIsOlderThanABackupOfItsSuccessor)
}

func testAThawedLeadersDiskIsOlderThanABackupOfItsSuccessor(t *testing.T, format fileFormat) {
	for name, c := range map[string]struct{ saveWaits, salvaged bool }{
		"the shard goes on from it": {},
		"a Save waited for it":      {saveWaits: true},
		"it is salvaged":            {saveWaits: true, salvaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			s.onRing = func(*host, *wire.Ring) {}
			h := s.call(dcA)
			s.run(time.Second)
			var waited *wire.Save
			if c.saveWaits {
				waited = nextSave(h, 2)
			}
			thaw := s.freeze()
			s.write(s.call(dcA), 3, savedPages)
			file := s.backUpAt(0)
			s.run(time.Second)
			stale := thaw(waited, h.addr)
			if c.salvaged {
				s.leadOn(t, dcA, stale.data, true)
				salvaged := s.salvage(dcA)
				s.wipe()
				s.homeRestore(format(salvaged), 1, 2*savedPages)
			} else {
				s.putBack(stale)
			}
			if got := s.homeRestore(format(file), 2, 2*savedPages); s.homeFill() != 3 {
				t.Fatalf("lost write: the restore gets %v, and the actor wakes with write %d", got, s.homeFill())
			}
		})
	}
}

// The write is dated by a proof of leadership from before it. It may come at any moment while the backup's own proof commits.
func TestABackupNeverReplacesAWriteThatItLacks(t *testing.T) {
	t.Parallel()
	inBothFormats(t, testABackupNeverReplacesAWriteThatItLacks)
}

func testABackupNeverReplacesAWriteThatItLacks(t *testing.T, format fileFormat) {
	lacked := false
	for lag := time.Duration(0); lag <= 12*tick; lag += tick {
		s := newBackupStage(t)
		s.onRing = func(*host, *wire.Ring) {}
		h := s.call(dcA)
		s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now) // between two of the leader's stamps
		s.commitDelay = 4 * tick
		s.after(tick+lag, func() { s.say(h, nextSave(h, 2)) })
		s.run(tick)
		file := s.backUpAt(0)
		s.run(20 * tick)
		lacked = lacked || entryOf(file.bundle.Actors[0].Entries, "u0")[0] != 2
		s.commitDelay = 0
		s.putBack(s.copyDisk(dcA))
		if got := s.homeRestore(format(file), 1, 2*savedPages); s.homeFill() != 2 {
			t.Fatalf("lost write: with the Save %v after the backup's request, the restore gets %v", lag, got)
		}
	}
	if !lacked {
		t.Fatal("every backup had the write")
	}
}

// One replica has only the first of two batches that followed the same proof of leadership.
func TestEachWriteMakesADiskNewer(t *testing.T) {
	s := newBackupStage(t)
	h, progress := s.call(dcA), &s.leaders[dcA].t.Progress
	s.run(s.now.Truncate(time.Second) + time.Second + 100*time.Millisecond - s.now)
	s.commitDelay = 20 * tick
	for with := range byte(2) {
		before := progress.WrittenUntil
		s.write(h, with, 1)
		if progress.WrittenUntil <= before {
			t.Fatalf("wrong time: a write takes the disk's date from %d to %d", before, progress.WrittenUntil)
		}
	}
}

// The actor writes and moves just after a backup of its old home, before its new home has had another reason to prove its lead.
func TestAnArrivalIsDatedBeforeItIsAcknowledged(t *testing.T) {
	s := newBackupStage(t)
	s.onRing = func(*host, *wire.Ring) {}
	s.run(time.Second)
	var beganAt uint64
	answered := false
	s.header = s.backUpAt(0).header
	s.moveWithOnlyPages(nil)
	s.drops = func(f wire.Frame) bool {
		switch m := f.Body.(type) {
		case *wire.Copy:
			beganAt = max(beganAt, m.Origin.GetBeganAt())
		case *wire.Copied:
			answered = true
			if dated := s.salvage(dcB).header.Taken; dated < beganAt {
				t.Errorf("wrong time: a disk of %d has state of %d", dated, beganAt)
			}
		}
		return false
	}
	if s.run(5 * time.Second); !answered || beganAt == 0 {
		t.Fatal("no page was copied")
	}
}
