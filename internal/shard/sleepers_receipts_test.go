package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestASleeperIsWokenForItsReceiptsOnlyWhenRoomIsShort(t *testing.T) { wakeForReceipts(t, 200<<20) }

// From half of the room, hosts forget calls that change nothing, and sleepers' receipts would keep that so.
func TestASleeperIsWokenBeforeItsReceiptsTakeHalfOfTheRoom(t *testing.T) { wakeForReceipts(t, 120<<20) }

func wakeForReceipts(t *testing.T, used int64) {
	s := newQuotaStage(t, wire.Quotas{Actors: 1, Keys: 1, StateBytes: 1 << 20, ActorBytes: 1 << 20})
	sleepWith := func(receiptBytes int64) uint64 {
		h, slot := s.call(0), receiptSlot(0, wire.BriefReceipts, "call")
		slot.Value = append(slot.Value, make([]byte, receiptBytes)...)
		s.say(h, &wire.Save{
			Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: 1,
			Entries: []*wire.Entry{slot}, ReceiptBytes: receiptBytes,
		})
		s.run(5 * tick)
		s.sleep(h)
		return h.woken.Generation
	}
	wokenAfter := func(generation uint64) (woken bool) {
		s.run(8 * time.Second)
		for _, h := range s.hosts {
			woken = woken || h.woken.GetGeneration() > generation
		}
		return woken
	}
	last := sleepWith(1 << 20)
	if wokenAfter(last) {
		t.Fatal("it was woken with room to spare")
	}
	if s.standing.Used.ReceiptBytes = used; !wokenAfter(last) {
		t.Fatal("it keeps its receipts for ever")
	}
	if wokenAfter(sleepWith(100)) {
		t.Fatal("it was woken with nothing to free")
	}
}
