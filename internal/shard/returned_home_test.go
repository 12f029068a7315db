package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/home"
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
			right := s.copyDisk(dcA)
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
