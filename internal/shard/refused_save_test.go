package shard

import (
	"fmt"
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// The host has dropped the generation, and the leader that told it to is gone before it hears so.
func TestARefusedGenerationEndsThoughItsLeaderIsReplaced(t *testing.T) {
	s := newHomeStage(t, &hosting.Kind{Methods: []string{"get"}, SleepAfter: time.Hour, Wakes: true})
	space, wakes := s.homeLimit(new(int64(wire.Unlimited))), map[uint64]int{}
	s.handle = func(c *hosting.Call) []byte {
		switch c.Request.Method {
		case hosting.HookWake:
			wakes[c.Request.Generation]++
		case "add":
			for i := range 2 {
				c.Put(fmt.Sprint(s.seq, i), make([]byte, 768<<10))
			}
		}
		return nil
	}
	route, send, refused := s.route("k"), s.leaders[0].t.Transmit, false
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		switch m := f.Body.(type) {
		case *wire.Lease:
			m.Quotas = nil // the host has yet to hear that the disk is full
		case *wire.Saved:
			m.Quota = nil
		case *wire.Order:
			if refused = true; m.Kind == wire.Order_STOP {
				return
			}
		}
		send(f)
	}
	space.GrowRoom = 0
	for range 5 {
		s.begin(route, "add")
		s.run(50 * tick)
	}
	if !refused {
		t.Fatal("no Save was refused")
	}
	s.electOn(0, s.diskOf(0))
	s.attach()
	began := s.now
	if err := s.invoke("k", "get"); err != nil || s.now-began > time.Second {
		t.Errorf("stuck: a read got {%v} after %v", err, s.now-began)
	}
	s.run(time.Minute)
	if err := s.invoke("k", "get"); err != nil || wakes[route.Generation] > 1 {
		t.Errorf("a later read got {%v}, and the refused generation woke %d times", err, wakes[route.Generation])
	}
}

// A hook that overwrites does not grow its actor, but counts against the rate at which a full disk may be written.
func TestADestroyWhoseHookOverwritesWorksOnAFullDisk(t *testing.T) {
	destroyOverwriters(t, &hosting.Kind{SleepAfter: time.Hour, Destroys: true})
}

// If the hook for waking were refused for that rate, as it is before a call, the destroy would skip its own hook.
func TestADestroyWakesItsActorThoughTheHookForWakingOverwrites(t *testing.T) {
	destroyOverwriters(t, &hosting.Kind{SleepAfter: 100 * time.Millisecond, Wakes: true, Destroys: true})
}

func destroyOverwriters(t *testing.T, kind *hosting.Kind) {
	s := newHomeStage(t, kind)
	space, hooks, runs := s.homeLimit(new(int64(wire.Unlimited))), 0, byte(0)
	s.handle = func(c *hosting.Call) []byte {
		if c.Request.Method == hosting.HookDestroy {
			hooks++
		}
		document := make([]byte, 1<<20)
		runs++
		document[0] = runs // a write that changes nothing may be dropped
		c.Put("document", document)
		return nil
	}
	for i := range homeActors {
		if err := s.invoke(fmt.Sprint(i), "add"); err != nil {
			t.Fatal(err)
		}
	}
	s.run(time.Second)
	space.GrowRoom, space.WriteRoom = 0, 0
	for i := range homeActors {
		if err := s.destroy(fmt.Sprint(i)); err != nil {
			t.Fatalf("the destroy of actor %d fails, after %d runs of hooks: %v", i, hooks, err)
		}
	}
	if hooks != homeActors {
		t.Errorf("%d destroys ran %d hooks", homeActors, hooks)
	}
}

// saveSized declares an actor's sizes in a Save of one entry, and reports whether the home took it.
func (s *quotaStage) saveSized(h *host, key string, value int, size wire.Size) bool {
	beat := h.beat
	h.saves++
	s.say(h, &wire.Save{
		Term: h.term, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, Seq: h.saves,
		Entries: []*wire.Entry{{Key: []byte(key), Value: make([]byte, value)}}, StateBytes: size.State, ReceiptBytes: size.Receipts,
	})
	s.run(5 * tick)
	return h.beat > beat
}

// A read that is repeated must save a fence before it is answered. That adds to its actor's receipts, and to nothing else.
func TestAFullDiskTakesAFenceAfterHooksHaveUsedItsTolerance(t *testing.T) {
	s := newSpaceStage(t)
	h := s.call(0)
	s.setSpace(0, 0, 0)
	var size wire.Size
	for i := range 512 {
		size.State += 16 << 10
		if !s.saveSized(h, fmt.Sprintf("u%03d", i), 16<<10-int(wire.EntrySize(3, 0)), size) {
			t.Fatalf("hook %d is refused", i)
		}
		s.run(500 * tick) // at the least rate that is allowed
	}
	for i := range 200 {
		size.Receipts += 100
		if !s.saveSized(h, fmt.Sprintf("r%03d", i), 50, size) {
			t.Fatalf("refused: the fence of read %d", i)
		}
	}
}

// Each Save frees some state, and so passes for a delete, while it adds receipts.
func TestDeletesCannotAddReceiptsWithoutEnd(t *testing.T) {
	t.Parallel()
	const step, saves = 15 << 10, 12000
	for name, regrows := range map[string]bool{"by one byte": false, "by all that the Save before it added": true} {
		t.Run(name, func(t *testing.T) {
			s := newQuotaStage(t, wire.Quotas{Actors: 1, Keys: 1, StateBytes: 8 << 20, ActorBytes: 8 << 20})
			s.standing.Used.ReceiptBytes = 1 << 30
			h, size := s.call(0), wire.Size{State: 1 << 20}
			taken := s.saveSized(h, "ua", 1<<20-int(wire.EntrySize(1, 0)), size)
			for i := 0; i < saves && taken; i++ {
				if regrows {
					size.State += step
					taken = s.saveSized(h, "ub", step, size)
					size.State -= step
				}
				size.State, size.Receipts = size.State-1, size.Receipts+step
				taken = taken && s.saveSized(h, "ra", step, size)
			}
			if got := s.usage(0).ReceiptBytes; got < 100<<20 || got > 140<<20 {
				t.Errorf("wrong bound: the namespace has %d MiB more receipts than its quota allows", got>>20)
			}
		})
	}
}
