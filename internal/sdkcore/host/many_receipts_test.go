package host

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	"berth.dev/berth/internal/wire"
)

const manySlots, perSlot = 10_000, 50

// savedAtOf is a slot's age, at 50 ms each. Slots are reused, so their numbers say little about their ages.
func savedAtOf(number int) time.Duration {
	return time.Duration(number*7919%manySlots) * 50 * time.Millisecond
}

func callIn(number, i int) string { return fmt.Sprint("call-", number, "-", i) }

// loadMany wakes an actor with half a million receipts, page by page, and returns the most that any page allocated.
func (s *story) loadMany() (most uint64) {
	for number := range manySlots {
		value := kv.Batch(binary.BigEndian.AppendUint64([]byte{kept}, uint64(savedAtOf(number))))
		for i := range perSlot {
			value.Add(kv.Put, []byte(callIn(number, i)), []byte("R"))
		}
		s.disk[string(slotKey(uint64(number)))] = value
	}
	all := s.state().Entries
	var from []byte
	for page := range slices.Chunk(all, 100) {
		m := &wire.State{Term: s.term, Session: s.session, Key: testKey, Id: testID, Generation: s.generation, From: from, Entries: page}
		if last := page[len(page)-1]; last != all[len(all)-1] {
			m.Next = append(slices.Clone(last.Key), 0)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s.hear(s.leader, m)
		runtime.ReadMemStats(&after)
		most, from = max(most, after.TotalAlloc-before.TotalAlloc), m.Next
	}
	s.skip()
	return most
}

// Memory that is allocated stands for time, which a busy machine would make a matter of chance.
func TestNoPageOfALoadCostsMoreForTheReceiptsBeforeIt(t *testing.T) {
	s := leasedStory(t)
	if most := s.loadMany(); most > 16<<20 {
		t.Errorf("one step grows with the actor: it allocates %d MiB", most>>20)
	}
	s.call(callIn(0, 0))
	s.call(callIn(manySlots-1, perSlot-1))
	s.call("new")
	s.want("#1 R", "#2 R", "run new")
	if s.order(wire.Order_EVICT); s.shard.receipts != 0 {
		t.Errorf("%d receipts are counted after the actor has gone", s.shard.receipts)
	}
}

func TestManyReceiptsExpireOnTimeAndAreFreedInSteps(t *testing.T) {
	s := leasedStory(t)
	s.kind.SleepAfter = time.Hour
	s.loadMany()
	s.spend(350 * time.Second) // the oldest was saved 499.95 s before the newest, so half of them have now expired
	for s.shard.receipts > manySlots*perSlot/2 {
		before := s.shard.receipts
		if s.pass(time.Nanosecond); before == s.shard.receipts || before-s.shard.receipts > 10_000 {
			t.Fatalf("one step frees %d of %d receipts", before-s.shard.receipts, before)
		}
	}
	r := s.shard.actors[testID].receipts
	for number := range manySlots {
		_, found := r.find(callIn(number, perSlot-1), s.now)
		spent := slices.ContainsFunc(r.spent, func(sl spentSlot) bool { return sl.number == uint64(number) })
		if live := savedAtOf(number) >= 250*time.Second; found != live || spent == live {
			t.Fatalf("of the slot that was saved at %v, a receipt is found: %v; it may be reused: %v", savedAtOf(number), found, spent)
		}
	}
	if len(r.spent) != manySlots/2 {
		t.Errorf("%d slots may be reused", len(r.spent))
	}
}
