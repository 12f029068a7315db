package shard

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/home"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// wantSalvaged requires that a datacenter has set aside a state with so many pages of one value.
func (s *backupStage) wantSalvaged(dc wire.DC, with byte, pages int) {
	s.Helper()
	found := 0
	for _, each := range home.NewSalvage(s.disk(dc), func(_, _ []byte) bool { return false }, dc, 0).SetAside() {
		err := each(func(b *wire.Bundle) error {
			found += bytes.Count(wire.Marshal(b), bytes.Repeat([]byte{with}, wire.PageBytes))
			return nil
		})
		if err != nil {
			s.Fatal(err)
		}
	}
	if found != pages {
		s.Fatalf("only copy erased: %d of %d pages can be salvaged", found, pages)
	}
}

func TestAHomeThatGetsItsDisksBackSetsAsideWhatItsRecoveryReplaces(t *testing.T) {
	for _, pages := range []int{1, 4} {
		t.Run(fmt.Sprint(pages, " pages"), func(t *testing.T) {
			s := newCopiedStage(t, pages)
			s.dropDeltas()
			s.write(s.call(dcA), 2, pages)
			right, takenAt := s.copyDisk(dcA), wire.Millis(s.leaders[dcA].t.Wall())
			s.wipe()
			s.drops = nil
			s.run(receiptsExpire + copyTime)
			h := s.call(dcA)
			s.tell(h)
			s.write(h, 3, pages)
			s.run(copyTime)
			s.putBack(right)
			s.run(receiptsExpire + copyTime)
			s.wantPages(3, pages)
			s.wantSalvaged(dcA, 2, pages)
			var r wire.CopyRecord
			s.leaders[dcA].t.Stored(lead.Copies, savedKey, &r)
			if date := r.SetAside[0].CompleteUntil; date <= 1 || date > takenAt {
				t.Fatalf("disks from %d are dated %d", takenAt, date)
			}
		})
	}
}

func TestARollbackWithinOneLifeSetsNothingAside(t *testing.T) {
	s := newCopiedStage(t, 1)
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, 1)
	s.run(copyTime)
	s.putBack(old)
	s.run(receiptsExpire + copyTime)
	if s.wantPages(2, 1); s.setAside() != 0 {
		t.Fatalf("%d copies are set aside", s.setAside())
	}
}

func TestAHomeThatGetsItsDisksBackSetsAsideAnActorThatLeftWithoutItsState(t *testing.T) {
	s := newBackupStage(t)
	s.write(s.call(dcA), 2, 1)
	right := s.copyDisk(dcA)
	s.wipe()
	if err := s.moveTo(dcB); err != nil {
		t.Fatal(err)
	}
	s.putBack(right)
	s.run(time.Minute)
	s.wantSalvaged(dcA, 2, 1)
}

func TestAHomeThatGetsItsDisksBackSetsAsideAnActorThatHasMovedTwice(t *testing.T) {
	s := newBackupStage(t)
	s.write(s.call(dcA), 1, 1)
	s.run(time.Second)
	s.onRing = func(*host, *wire.Ring) {}
	s.cut[dcA] = true // so that nobody is a witness
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, 1)
	right := s.copyDisk(dcA)
	s.restartHosts()
	s.leadOn(t, dcA, old.data, true)
	s.cut[dcA] = false
	if s.run(3 * prologue); s.reportedLoss(dcA) {
		t.Fatal("the loss has had a witness")
	}
	for _, to := range []wire.DC{dcB, dcC} {
		if err := s.moveTo(to); err != nil {
			t.Fatal(err)
		}
	}
	s.drops = func(f wire.Frame) bool { // it hears of the second move first
		if page, ok := f.Body.(*wire.Surveyed); ok {
			slices.Reverse(page.Bindings)
		}
		return false
	}
	s.putBack(right)
	s.run(time.Minute)
	s.wantSalvaged(dcA, 2, 1)
}

func TestARollbackToBeforeARestartSetsNothingAside(t *testing.T) {
	for name, whole := range map[string]bool{"the standby follows": false, "it is sent the state": true} {
		t.Run(name, func(t *testing.T) {
			s := newCopiedStage(t, 1)
			if whole {
				s.dropDeltas()
			}
			s.write(s.call(dcA), 2, 1)
			s.run(copyTime)
			old := s.copyDisk(dcA)
			for value := range byte(2) {
				s.restart(dcA)
				s.run(2 * prologue)
				s.drops = nil
				s.write(s.call(dcA), 3+value, 1)
				s.run(4 * prologue)
			}
			s.putBack(old)
			s.run(receiptsExpire + copyTime)
			if s.wantPages(4, 1); s.setAside() != 0 {
				t.Fatalf("%d copies are set aside", s.setAside())
			}
		})
	}
}

func TestARestartOnOtherDisksLetsNoCopyPassForTheLaterState(t *testing.T) {
	s := newCopiedStage(t, 1)
	old := s.copyDisk(dcA)
	s.dropDeltas()
	s.write(s.call(dcA), 2, 1)
	right := s.copyDisk(dcA)
	s.putBack(old)
	s.drops = nil
	s.run(receiptsExpire + copyTime)
	for value := range byte(2) {
		h := s.call(dcA)
		if value == 0 {
			s.tell(h)
		}
		s.write(h, 3+value, 1)
		s.run(copyTime)
		s.restart(dcA)
		s.run(2 * prologue)
	}
	s.putBack(right)
	s.run(receiptsExpire + copyTime)
	s.wantPages(4, 1)
	s.wantSalvaged(dcA, 2, 1)
}
