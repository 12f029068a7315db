package host

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAHungHandlerDoesNotKeepTheStateOfAnEndedGeneration(t *testing.T) {
	s := awakeStory(t)
	s.shard.cfg.ShortOfMemory = func() bool { return true }
	s.call("hangs")
	hung := s.running
	state := weak.Make(hung.state)
	s.pass(s.kind.CallTimeout)
	s.restart()
	s.pass(hungAfter)
	s.pass(TickEvery)
	runtime.GC()
	if state.Value() != nil {
		t.Error("the generation has ended, and its whole state is still in memory")
	}
	if hung.View().Put("x", nil); hung.View().Readable() {
		t.Error("its handler may still read")
	}
}

func TestAHandlerThatRunsOnKeepsItsStateUnlessThatMustGo(t *testing.T) {
	for name, test := range map[string]struct {
		short, ended bool
		runsOn       time.Duration
	}{
		"with ample memory":       {false, true, time.Minute},
		"while its actor is here": {true, false, time.Minute},
		"if it is only slow":      {true, true, hungAfter - 2*TickEvery},
	} {
		t.Run(name, func(t *testing.T) {
			s := connectedStory(t)
			s.call("a")
			s.set("ring", 100*3_600_000)
			s.finish("", "x=1")
			s.ack()
			for range 2 { // the first has its actor reported
				s.call(fmt.Sprint("hangs", s.seq))
				s.pass(s.kind.CallTimeout)
			}
			if test.ended {
				s.restart()
			}
			s.shard.cfg.ShortOfMemory = func() bool { return test.short }
			s.pass(test.runsOn)
			s.pass(TickEvery)
			view := s.running.View()
			if !view.Readable() {
				t.Fatal("its state was freed")
			}
			if _, ok := view.Get("x"); !ok || !view.Connected(visitor) || s.shard.Alarm(view, "ring") == nil || len(s.shard.AlarmNames(view)) != 1 {
				t.Error("it no longer sees its key, its connection or its alarm")
			}
		})
	}
}

// Each handler has its own copy of the typed state, which no host can take from it.
func TestAnActorWhoseHandlersGoOnHangingCannotFillItsHost(t *testing.T) {
	s, short := awakeStory(t), true
	s.shard.cfg.ShortOfMemory = func() bool { return short }
	runs := func() bool {
		s.running = nil
		s.call(fmt.Sprint(s.seq))
		return s.running != nil
	}
	hung := 0
	for end := s.now + time.Hour; s.now < end; s.pass(s.kind.CallTimeout) {
		if runs() {
			hung++
		} else if !s.reply.Error.Retryable() {
			t.Fatalf("refused with %v", s.reply.Error)
		}
	}
	if hung > 20 {
		t.Fatalf("%d handlers were started in an hour, and all hang", hung)
	}
	if runs() {
		t.Fatal("the actor does not wait")
	}
	s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: "default/doc/other", Id: "other", Generation: 1})
	s.skip()
	s.hear(nodeA, &wire.Request{Op: wire.Op_CALL, Key: "default/doc/other", Id: "other", Generation: 1, Method: "edit", IdempotencyKey: "other"})
	s.want("run other")
	s.finish("")

	if short = false; !runs() {
		t.Fatal("it is refused though memory is free again")
	}
	s.finish("")
	short = true
	s.pass(longestHungWait)
	for range 3 {
		if !runs() {
			t.Fatal("it is refused though its handlers work again")
		}
		s.finish("")
	}
}

func TestAHostThatTheHungHandlersOfManyActorsHaveFilledEnds(t *testing.T) {
	s := leasedStory(t)
	var clog Clog
	endsWithin := func(limit time.Duration, full bool) (ends bool) {
		for until := s.now + limit; s.now < until && !ends; s.pass(time.Second) {
			s.shard.AddClog(&clog)
			ends = clog.Check(s.now, full)
		}
		return ends
	}
	if endsWithin(2*cloggedAfter, true) {
		t.Fatal("it ends, though no handler hangs")
	}
	for i := range 20 {
		id := fmt.Sprint(i)
		s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: "default/doc/" + id, Id: id, Generation: 1})
		s.hear(nodeA, &wire.Request{Op: wire.Op_CALL, Key: "default/doc/" + id, Id: id, Generation: 1, Method: "edit"})
	}
	if endsWithin(2*cloggedAfter, true) {
		t.Fatal("it ends, though it has actors that it can serve")
	}
	s.shard.cfg.OutOfMemory = func() bool { return true }
	if endsWithin(cloggedAfter/2, true) || endsWithin(time.Second, false) || endsWithin(cloggedAfter-time.Second, true) {
		t.Fatal("it ends, though it has not been out of memory for long")
	}
	if !endsWithin(3*time.Second, true) {
		t.Error("hung handlers keep its memory, and it goes on refusing every call")
	}
}

func TestTheHungHandlersOfManyActorsKeepBoundedMemory(t *testing.T) {
	knownbug.Expect(t, "hung-handlers-keep-memory", "hung handlers keep")
	s := leasedStory(t)
	s.shard.cfg.ShortOfMemory = func() bool { return true }
	var hung []*Call
	for i := range 2 * maxShardBytes / wire.MaxBody {
		id := fmt.Sprint(i)
		s.hear(nodeA, &wire.State{Term: 1, Session: 1, Key: "default/doc/" + id, Id: id, Generation: 1})
		s.hear(nodeA, &wire.Request{Op: wire.Op_CALL, Key: "default/doc/" + id, Id: id, Generation: 1, Method: "edit", Body: make([]byte, wire.MaxBody)})
		hung = append(hung, s.running)
		s.pass(s.kind.CallTimeout)
	}
	kept := 0
	for _, c := range hung {
		kept += len(c.Request.Body)
	}
	if kept > maxShardBytes {
		t.Errorf("hung handlers keep %d MiB of requests, which is more than a shard admits", kept>>20)
	}
}
