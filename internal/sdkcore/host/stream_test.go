package host

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

func streamStory(t testing.TB) *story {
	s := awakeStory(t)
	s.kind.StreamTimeout, s.kind.StreamIdle = 5*time.Minute, time.Minute
	return s
}

func (s *story) stream(name string) {
	m := s.request(name)
	m.Stream = true
	s.hear(nodeA, m)
}

// answer has the reader of a stream say for the first time that it is there.
func (s *story) answer(seq uint64) { s.hear(nodeA, &wire.Flow{Seq: seq}) }

func (s *story) emit(part []byte) bool {
	taken, _ := s.shard.Emit(s.now, s.running, part, func() { s.note("room") })
	return taken
}

// read lets seconds go by in which the reader of the first stream says that it has taken nothing.
func (s *story) read(seconds int) {
	for range seconds {
		s.hear(nodeA, &wire.Flow{Seq: 1})
		s.skip()
		s.pass(time.Second)
	}
}

func TestAStreamEndsWithItsSavedResult(t *testing.T) {
	s := streamStory(t)
	s.stream("a")
	s.answer(1)
	s.emit([]byte("x"))
	s.want("#1 opened", "run a", "#1 DATA 0 x")
	s.read(30)
	s.finish("done", "k=v")
	s.want("save 1 in term 1: k=v slot0")
	s.ack()
	s.want("#1 END 1 done")
	s.stream("a")
	s.want("#2 done") // which its gateway turns into parts_lost
}

func TestPartsWaitForEarlierWritesAndALease(t *testing.T) {
	s := streamStory(t)
	s.call("a")
	s.finish("ok", "k=v")
	s.stream("b")
	s.answer(2)
	s.want("run a", "save 1 in term 1: k=v slot0")
	s.ack()
	s.want("#1 ok", "#2 opened")
	s.answer(2)
	s.emit([]byte("x"))
	s.want("run b", "#2 DATA 0 x")
	s.lapse(3 * time.Second)
	s.emit([]byte("y"))
	s.hear(nodeA, &wire.Flow{Seq: 2})
	s.want()
	s.order(wire.Order_EVICT)
	s.want("#2 END 1 stream_broken")
}

func TestAStreamGoesToOneAttempt(t *testing.T) {
	s := streamStory(t)
	s.call("a")
	s.stream("b")
	s.stream("b")
	s.finish("ok")
	s.answer(3)
	s.want("run a", "#1 ok", "#3 opened", "run b")
	s.stream("b")
	s.call("b")
	s.finish("done")
	s.want("#4 stream_broken maybe", "#5 unavailable maybe", "#3 END 0 done")
}

func TestAHandlerStartsOnlyForAReaderAndUnderALease(t *testing.T) {
	s := streamStory(t)
	for range 9 {
		s.stream("a")
		s.hear(nodeA, &wire.Flow{Seq: s.seq, Cancel: true})
		s.want(fmt.Sprintf("#%d opened", s.seq), fmt.Sprintf("#%d END 0 stream_broken", s.seq))
	}
	if len(s.shard.runaways) > 0 {
		t.Error("a handler that never started is counted as running on")
	}
	s.stream("a")
	s.skip()
	s.lapse(3 * time.Second)
	s.answer(s.seq)
	s.want()
	s.renew()
	s.skip()
	s.answer(s.seq)
	s.want("run a")
}

func TestAStreamIsInterrupted(t *testing.T) {
	for name, c := range map[string]struct {
		cause func(*story)
		want  []string
	}{
		"by its caller": {func(s *story) { s.hear(nodeA, &wire.Flow{Seq: 1, Cancel: true}) }, []string{"#1 END 0 stream_broken", "ended"}},
		"by silence":    {func(s *story) { s.pass(stream.MaxWait) }, []string{"#1 END 0 stream_broken", "ended"}},
		"by a stop":     {func(s *story) { s.order(wire.Order_STOP) }, []string{"#1 END 0 stream_broken", "ended", "stopped g5"}},
		"when idle":     {func(s *story) { s.read(60) }, []string{"ended", "#1 END 0 actor_timeout"}},
		"at its limit":  {func(s *story) { s.kind.StreamIdle = time.Hour; s.read(300) }, []string{"ended", "#1 END 0 actor_timeout"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := streamStory(t)
			s.stream("a")
			s.answer(1)
			s.running.OnEnd(func() { s.note("ended") })
			s.write("k=v")
			s.skip()
			c.cause(s)
			if s.emit(nil) {
				t.Error("it can still emit")
			}
			s.finish("late")
			s.want(c.want...)
		})
	}
}

func TestASlowReaderHoldsUpOnlyItsOwnCall(t *testing.T) {
	s := streamStory(t)
	s.stream("a")
	s.answer(1)
	big := make([]byte, stream.MaxPart)
	if !s.emit(big) || s.emit(big) {
		t.Fatal("the window is not one such part")
	}
	s.skip()
	s.hear(nodeA, &wire.Flow{Seq: 1, Taken: stream.Cost(big)})
	s.want("room", "#1 PULSE 1 ")
	s.emit(big)
	s.read(20)
	s.call("b")
	for range maxStall / TickEvery {
		s.want()
		s.pass(TickEvery)
	}
	s.want("#1 END 2 stream_broken", "run b")
}

func TestAStreamMayHaveNoLimit(t *testing.T) {
	s := streamStory(t)
	s.kind.StreamTimeout = never
	s.stream("a")
	s.answer(1)
	s.finish("done")
	s.want("#1 opened", "run a", "#1 END 0 done")
}

// Each would otherwise hold its actor for stream.MaxWait, doing nothing, and a datacenter that is cut off can leave many.
func TestAReaderThatNeverAnswersHoldsUpOthersNoMoreThanASlowOne(t *testing.T) {
	s := streamStory(t)
	s.stream("a")
	s.pass(2 * maxStall)
	s.want("#1 opened")
	s.call("b")
	for range maxStall / TickEvery {
		s.want()
		s.pass(TickEvery)
	}
	s.want("#1 END 0 stream_broken", "run b")
}
