package shard

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func newSpaceStage(t *testing.T) *quotaStage {
	return newQuotaStage(t, wire.Quotas{Actors: wire.Unlimited, Keys: wire.Unlimited, StateBytes: wire.Unlimited, ActorBytes: wire.Unlimited})
}

func (s *quotaStage) setSpace(dc wire.DC, growRoom, writeRoom int64) {
	s.leaders[dc].t.Space = func() *wire.Space {
		return &wire.Space{Node: "n7", GrowRoom: growRoom, WriteRoom: writeRoom, Reserve: 32 << 20}
	}
}

func (s *quotaStage) wantDiskFull(answer wire.Message) {
	s.Helper()
	err := answer.(*wire.Answer).Error
	if err.GetCode() != wire.CodeDiskFull || err.Maybe || !err.Retryable() || !strings.Contains(err.Detail, "n7") {
		s.Fatalf("wrong answer on a full disk: %v", err)
	}
}

func TestAFullDiskRefusesCreatesAndArrivalsButNotWakesOrDestroys(t *testing.T) {
	s := newSpaceStage(t)
	s.saveEntry(s.call(0), "ua", make([]byte, 1<<20), 2<<20)
	s.setSpace(0, 0, 0)
	s.setSpace(1, 0, 1<<20)
	s.wantDiskFull(s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + "new", Create: true}))
	b := s.leaders[0].dir.Binding(savedKey)
	s.wantDiskFull(s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: 1, Token: 6}))
	if limit := s.wakeAgain(0).Quota.GetDisk(); !limit.GetNoGrowth() || !limit.GetNoWrites() {
		t.Fatalf("its host is told %v", limit)
	}
	s.change(wire.Op_DESTROY)
	if s.leaders[0].dir.Binding(savedKey).Live() || s.storedBytes() > 64<<10 {
		t.Fatalf("a destroy left %d bytes", s.storedBytes())
	}
}

func TestAFullDatacenterLearnsOfNewKeysOnlyOnceItHasRoom(t *testing.T) {
	s := newSpaceStage(t)
	s.setSpace(0, 0, 0)
	s.wantCreate(1, "new", "")
	if s.run(3 * time.Second); s.leaders[0].dir.Binding(kind+"new") != nil {
		t.Fatal("another datacenter's create took space")
	}
	s.setSpace(0, 1<<30, 1<<30)
	if s.run(3 * time.Second); !s.leaders[0].dir.Binding(kind + "new").Live() {
		t.Fatal("it did not catch up")
	}
}

func TestWritesAreSlowedInProportionToTheSpaceLeft(t *testing.T) {
	const size = 1 << 20
	for room, want := range map[int64]time.Duration{100 << 30: 0, 10 * size: 2 * time.Second, 5 * size: 5 * time.Second} {
		s := newSpaceStage(t)
		h := s.call(0)
		s.setSpace(0, room, room)
		for range 3 {
			s.saveEntry(h, "ua", make([]byte, size), wire.EntrySize(1, size))
		}
		if pause := time.Duration(s.wakeAgain(0).Quota.GetDisk().GetPause()); (pause - want).Abs() > 200*time.Millisecond {
			t.Errorf("with %d bytes left, hosts are told to pause for %v; want %v", room, pause, want)
		}
	}
}

func TestAHostThatIgnoresAFullDiskCannotFillIt(t *testing.T) {
	t.Parallel()
	const size = 256 << 10
	for name, writeRoom := range map[string]int64{"growth": 100 << 30, "overwrites": 0} {
		t.Run(name, func(t *testing.T) {
			s := newSpaceStage(t)
			s.call(0)
			value, taken := make([]byte, size), 0
			s.setSpace(0, 0, writeRoom)
			for i := range 100 {
				h := s.call(0) // a refusal ends the generation
				beat, entries := h.beat, 1
				if writeRoom > 0 {
					entries = i + 1
				}
				s.saveEntry(h, fmt.Sprintf("u%03d", entries), value, int64(entries)*wire.EntrySize(3, size))
				if h.beat > beat {
					taken += size
				}
			}
			if taken < 2<<20 || taken > 8<<20 {
				t.Fatalf("the home took %d KiB", taken>>10)
			}
		})
	}
}

// Hooks take all that hosts are told they may. A read that is repeated must save a fence, and a refusal ends its generation.
func TestFencesHaveRoomThatHooksCannotTake(t *testing.T) {
	s := newSpaceStage(t)
	h := s.call(0)
	s.setSpace(0, 0, 100<<30)
	var size wire.Size
	save := func(key []byte, length int64) (taken bool) {
		beat, entry := h.beat, &wire.Entry{Key: key, Value: make([]byte, length)}
		size = size.Plus(wire.SizeOf([]*wire.Entry{entry}))
		h.saves++
		s.say(h, &wire.Save{
			Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
			Entries: []*wire.Entry{entry}, StateBytes: size.State, ReceiptBytes: size.Receipts,
		})
		s.run(5 * tick)
		return h.beat > beat
	}
	for i, growth := range slices.Concat([]int64{4 << 20}, slices.Repeat([]int64{16 << 10}, 256)) {
		if !save(fmt.Appendf(nil, "u%03d", i), growth-wire.EntrySize(3, 0)) {
			t.Fatalf("hook %d is refused", i)
		}
	}
	s.setSpace(0, 0, 0)
	fences := 0
	for fences < 1000 && save(binary.BigEndian.AppendUint64([]byte{wire.ReceiptPrefix}, uint64(fences)), 8<<10) {
		fences++
	}
	if size.Receipts < 4<<20 || size.Receipts > 4<<20+16<<10 { // with the slot that was refused
		t.Fatalf("the home took %d slots of 8 KiB", fences)
	}
}

// Each Save has only a receipt, as a fence does, and overwrites the last.
func TestAHostCannotWriteWithoutLimitByWayOfFences(t *testing.T) {
	s := newSpaceStage(t)
	h := s.call(0)
	s.setSpace(0, 0, 0)
	began, entry := s.now, &wire.Entry{Key: binary.BigEndian.AppendUint64([]byte{wire.ReceiptPrefix}, 0), Value: make([]byte, 400)}
	for range 1000 {
		h.saves++
		s.say(h, &wire.Save{
			Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
			Entries: []*wire.Entry{entry}, ReceiptBytes: wire.EntrySize(8, 400),
		})
		s.run(tick)
	}
	const leastRate = 32 << 10
	elapsed := s.now - began
	if pause := time.Duration(s.wakeAgain(0).Quota.GetDisk().GetPause()); pause < 1000*400*time.Second/leastRate-elapsed-2*time.Second {
		t.Fatalf("after %v, hosts are told to pause for only %v", elapsed, pause)
	}
}
