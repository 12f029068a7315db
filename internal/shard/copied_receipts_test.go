package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/standby"
	"berth.dev/berth/internal/wire"
)

// newCopyingReceiptsStage copies as many receipts as a node does. Other stages copy none, so that their recoveries wait.
func newCopyingReceiptsStage(t *testing.T, pages int) *backupStage {
	s := newCopiedStage(t, pages)
	s.run(receiptsExpire)
	s.leaders[dcA].t.CopiedReceiptBytes = standby.CopiedReceiptBytes
	return s
}

func TestABusyActorServesSoonAfterAShortRollback(t *testing.T) {
	s := newCopyingReceiptsStage(t, 1)
	old := s.copyDisk(dcA)
	s.write(s.call(dcA), 2, 1)
	s.run(copyTime)
	s.putBack(old)
	s.wantServedWithin(10 * time.Second)
	s.wantPages(2, 1)
}

func TestARecoveredActorHasItsBriefReceiptsOrWaits(t *testing.T) {
	for name, c := range map[string]struct {
		pages, slots int
		whole, waits bool
	}{
		"a delta":                 {slots: 3},
		"a whole state":           {slots: 3, whole: true},
		"a state in pages":        {slots: 3, whole: true, pages: 3},
		"too many for a delta":    {slots: 5, waits: true},
		"too many for a state":    {slots: 5, whole: true, waits: true},
		"too many for some pages": {slots: 5, whole: true, pages: 3, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCopyingReceiptsStage(t, c.pages)
			var slots []*wire.Entry
			for i := range byte(c.slots) {
				slots = append(slots, receiptSlot(i, wire.BriefReceipts, string(make([]byte, standby.CopiedReceiptBytes/4))))
			}
			if c.whole {
				s.dropDeltas()
			}
			if s.create(savedKey, slots); c.whole {
				s.electOn(dcA, s.disk(dcA))
				s.leaders[dcA].t.CopiedReceiptBytes, s.drops = standby.CopiedReceiptBytes, nil
			}
			s.run(2 * copyTime)
			adopter := s.standbyOf(dcA)
			s.destroyDatacenter(dcA, prologue)
			s.run(time.Second)
			if c.waits {
				if s.tryCall(adopter, savedKey).Error == nil {
					t.Fatal("it runs without some receipts")
				}
				return
			}
			h := s.call(adopter)
			if h == nil {
				t.Fatal("it waits")
			}
			for _, slot := range slots {
				if !slices.ContainsFunc(h.woken.Entries, func(e *wire.Entry) bool { return bytes.Equal(e.Key, slot.Key) }) {
					t.Fatalf("it runs without the slot %q", slot.Key)
				}
			}
		})
	}
}
