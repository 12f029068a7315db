package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// trimmedPages is enough for a full disk to have a swap erase the staged pages that are in place.
const trimmedPages = 80

// backUpAndDelete returns a file with so many pages of zeros, which the actor no longer has.
func (s *swapStage) backUpAndDelete(h *host, pages int) homeBackup {
	var deletes []*wire.Entry
	for i := range pages {
		key := fmt.Append(nil, "u", i)
		s.saveEntriesOn(h, &wire.Entry{Key: key, Value: make([]byte, wire.PageBytes)})
		deletes = append(deletes, &wire.Entry{Key: key, Deleted: true})
	}
	file := s.homeBackUp()
	s.saveEntriesOn(h, deletes...)
	s.run(copyTime)
	return file
}

func (s *swapStage) awaitSwap(reached func(*wire.Swap) bool) {
	s.Helper()
	for end := s.now + prologue; s.now < end; s.run(tick) {
		if swap := new(wire.Swap); s.leaders[dcA].t.Stored(lead.Swaps, savedKey, swap) && reached(swap) {
			return
		}
	}
	s.Fatal("the swap never gets that far")
}

// limitDisk makes A's disk full whenever it has so many pages.
func (s *swapStage) limitDisk(pages *int) {
	s.homeEvery(tick, func() {
		used := 0
		for _, value := range s.disk(dcA) {
			used += len(value) / wire.PageBytes
		}
		s.leaveRoom(dcA, int64(*pages-used)*wire.PageBytes)
	})
}

// The former home is back, and the standby is not. Only the standby has a whole state.
func TestAFormerHomeThatHasTrimmedItsSwapDoesNotStandInForItsStandby(t *testing.T) {
	f := newFailoverStage(t)
	s, standby := &swapStage{backupStage: f.backupStage}, f.standbyOf(dcA)
	s.overwriteHalfWay(s.backUpAndDelete(f.first, trimmedPages))
	s.awaitSwap(func(swap *wire.Swap) bool { return swap.Pages >= trimmedPages-12 })
	s.operator = false
	s.stopGrowth()
	s.awaitSwap(func(swap *wire.Swap) bool { return swap.TrimmedPages > 0 })

	f.adoptWithoutRecovery(standby)
	s.cut[dcA], s.cut[standby] = false, true
	s.run(4 * time.Second)
	s.drops = nil
	s.run(5 * time.Second)
	if s.tryCall(s.latest().Home, savedKey).Error == nil {
		t.Fatalf("wrong state: it had saved, and goes on with %v", s.stored(savedKey))
	}
	s.cut[standby] = false
	if s.run(receiptsExpire); string(entryOf(s.stored(savedKey), "u")) != "one" {
		t.Fatalf("not recovered: it has %v", s.stored(savedKey))
	}
}

func TestTheNextLeaderEndsASwapWhoseLastPageFilledTheDisk(t *testing.T) {
	s := &swapStage{backupStage: newCopiedStage(t, 0)}
	s.overwriteHalfWay(s.backUpAndDelete(s.call(dcA), trimmedPages))
	s.limitDisk(new(2 * trimmedPages))
	s.awaitSwap(func(swap *wire.Swap) bool { return len(swap.Next) == 0 })
	s.electOn(dcA, s.diskOf(dcA))
	s.stopGrowth()
	s.run(time.Minute)
	if err := s.tryCall(dcA, savedKey).Error; err != nil {
		t.Fatalf("no progress: %v", err)
	}
	s.wantPages(0, trimmedPages)
}

// newCrampedRecovery has an actor whose disks have gone back, and have room for one and a half of its states.
func newCrampedRecovery(t *testing.T) (_ *swapStage, room *int) {
	s := &swapStage{backupStage: newCopiedStage(t, swapPages)}
	old, h := s.copyDisk(dcA), s.call(dcA)
	s.write(h, 2, swapPages)
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Entries: []*wire.Entry{{Key: []byte("u")}}, StateBytes: swapPages * wire.PageBytes,
	})
	s.run(receiptsExpire)
	s.leadOn(t, dcA, old.data, true)
	pages := swapPages * 3 / 2
	s.limitDisk(&pages)
	return s, &pages
}

func TestARecoveryNeedsRoomOnlyForTheStateThatItBrings(t *testing.T) {
	knownbug.Expect(t, "recovery-needs-room-for-two", "a call gets .*disk_full")
	s, _ := newCrampedRecovery(t)
	s.run(time.Minute)
	if err := s.tryCall(dcA, savedKey).Error; err != nil {
		t.Fatalf("a call gets %v", err)
	}
	s.wantPages(2, swapPages)
}

func TestARecoveryWithNoRoomForBothStatesLeavesTheDiskToOthers(t *testing.T) {
	s, pages := newCrampedRecovery(t)
	for range 40 {
		if s.run(time.Second); s.leaders[dcA].t.DiskSpace().RefusesGrowth() {
			t.Fatal("disk full: it is taken by pages that cannot be used")
		}
	}
	if err := s.tryCall(dcA, savedKey).Error; err.GetCode() != wire.CodeDiskFull {
		t.Fatalf("the call's error is %v", err)
	}
	s.wantPages(1, swapPages)
	*pages *= 2
	s.run(receiptsExpire)
	s.wantPages(2, swapPages)
}
