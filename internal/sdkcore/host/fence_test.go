package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// again sends a repeat of a call, which names a fence unless that is 0.
func (s *story) again(name string, fence uint64) {
	m := s.request(name)
	m.Repeat, m.Fence = true, fence
	s.hear(nodeA, m)
}

// fenceOff takes a repeat that only reads all the way through, and returns the fence that the next attempt meets.
func (s *story) fenceOff(name string, fence uint64) uint64 {
	s.t.Helper()
	s.again(name, fence)
	s.finish("busy")
	s.ack()
	s.skip()
	s.call(name)
	if len(s.log) != 1 || s.reply.Error.GetFence() == 0 {
		s.t.Fatalf("the host did %q; want a refusal with a fence", s.log)
	}
	s.skip()
	return s.reply.Error.Fence
}

func TestNoAttemptWritesAfterARepeatHasOnlyRead(t *testing.T) {
	s := awakeStory(t)
	s.again("a", 0)
	s.finish("busy")
	s.want("run a", "save 1 in term 1: slot0")
	s.ack()
	s.want("#1 busy")
	s.call("a")
	s.want("#2 unavailable")
	s.restart()
	s.call("a")
	s.want("#3 unavailable")
	s.pass(receiptLife[brief])
	s.call("a")
	s.want("run a")
}

func TestARepeatThatJoinsAFinishedReadGetsAFenceToo(t *testing.T) {
	s := awakeStory(t)
	s.call("write")
	s.finish("ok", "k=v")
	s.call("a")
	s.finish("busy")
	s.again("a", 0)
	s.skip()
	s.ack()
	s.want("#1 ok", "save 2 in term 1: slot1")
	s.ack()
	if s.want("#2 busy", "#3 busy"); s.reply.Unsaved {
		t.Error("the reply says that it is unsaved")
	}
}

func TestAFirstReadSavesNothingAndSaysSo(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("busy")
	if s.want("run a", "#1 busy"); !s.reply.Unsaved {
		t.Error("the reply passes for one that was saved")
	}
}

// The clock stands still here, so the two fences are saved at one instant.
func TestOnlyTheLatestFenceLetsACallPass(t *testing.T) {
	s := awakeStory(t)
	first := s.fenceOff("a", 0)
	s.restart()
	second := s.fenceOff("a", first)
	s.restart()
	s.again("a", first)
	s.want("#5 unavailable")
	s.again("a", second)
	s.finish("taken", "holder=bob")
	s.ack()
	s.want("run a", "save 1 in term 1: holder=bob slot2", "#6 taken")
	s.call("a")
	s.want("#7 taken")
}

func TestAFenceLeavesItsKeyUnused(t *testing.T) {
	s := awakeStory(t)
	s.fenceOff("a\x00one", 0)
	s.call("a\x00other")
	s.want("run a\x00other")
}

func TestARepeatedReadWorksOnAFullDiskAndPastAQuota(t *testing.T) {
	s := awakeStory(t)
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", Room: -1, ReceiptsFull: true, Disk: &wire.DiskLimit{NoGrowth: true, NoWrites: true}})
	s.again("a", 0)
	s.shard.Finish(s.now, s.running, make([]byte, wire.MaxBody), nil)
	if size := s.save.SizeVT(); size > 100 {
		t.Errorf("it saves %d bytes", size)
	}
	if s.ack(); s.reply.Error != nil || len(s.reply.Body) != wire.MaxBody {
		t.Errorf("the read got %d bytes, and %v", len(s.reply.Body), s.reply.Error)
	}
}

func TestAnInnerCallIsARepeatWhileAnEarlierRunsMayBeOnItsWay(t *testing.T) {
	s := awakeStory(t)
	run := func(when string, answered, want bool) {
		s.call(when)
		if s.callOut("other"); s.inner.Repeat != want {
			t.Errorf("%s, repeat is %v", when, s.inner.Repeat)
		}
		if answered {
			s.hear(nodeA, &wire.Reply{Seq: s.inner.Seq})
		}
		s.finish("")
	}
	run("just after waking", true, true)
	s.pass(attemptLife)
	run("long after", false, false)
	s.pass(time.Second)
	run("after a call was left unanswered", true, true)
}

func TestAnInnerReadThatWasGivenUpOnIsNoAnswer(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.callOut("other")
	first := s.inner.Seq
	s.pass(outcallTimeout)
	s.pass(TickEvery)
	s.skip()
	s.hear(nodeA, &wire.Reply{Seq: first, Body: []byte("busy"), Unsaved: true})
	s.want()
}

// The two actors draw the same number for their first fences. The call met one at an actor that has since
// been destroyed, or has lost its state, and both of its attempts here name that.
func TestAFenceNeverHasTheNumberThatItsCallNames(t *testing.T) {
	elsewhere := awakeStory(t).fenceOff("a", 0)
	s := awakeStory(t)
	s.fenceOff("a", elsewhere)
	s.again("a", elsewhere)
	s.want("#3 unavailable")
}

// The first attempt's actor fenced its read, and was destroyed. That fence stops nothing at the key's next actor.
func TestAnInnerReadIsNoAnswerOnceItsCallHasGoneToTheNextActor(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.callOut("other")
	first := s.inner.Seq
	s.pass(outcallTimeout)
	s.pass(TickEvery)
	for range 2 { // the lookup, and then the outcome query
		s.hear(nodeA, &wire.Reply{Seq: s.inner.Seq, Id: "next", SettledMs: 1 + 2*s.inner.DoubtedMs})
	}
	if s.skip(); s.inner.Op != wire.Op_CALL || s.inner.Id != "next" {
		t.Fatalf("it sent %v", s.inner)
	}
	s.hear(nodeA, &wire.Reply{Seq: first, Body: []byte("busy")})
	s.want()
}

// successorOf starts with a later generation that has found nothing saved, as after a loss of the actor's state.
func successorOf(first *story) *story {
	s := newStory(first.t)
	s.generation = first.generation + 1
	s.renew()
	s.want("heartbeat")
	s.wake()
	return s
}

// The call met two fences before the state was lost. An attempt that names the first has been held up.
func TestAnAttemptThatNamesAnEarlierFenceOfLostStateDoesNotPass(t *testing.T) {
	lost := awakeStory(t)
	first := lost.fenceOff("a", 0)
	lost.pass(time.Millisecond)
	second := lost.fenceOff("a", first)

	s := successorOf(lost)
	s.fenceOff("a", second)
	s.again("a", first)
	s.want("#3 unavailable")
}

// An attempt from before the call's first fence arrives first, so the host has not heard the number when it saves its own.
func TestAnAttemptThatJoinsASavedFenceDoesNotKnowItsNumber(t *testing.T) {
	lost := awakeStory(t)
	met := lost.fenceOff("a", 0)

	s := successorOf(lost)
	s.again("a", 0)
	s.finish("busy")
	s.again("a", met)
	s.skip()
	s.ack()
	s.want("#1 busy", "#2 busy")
	s.again("a", met)
	s.want("#3 unavailable")
}

func TestNoAttemptWritesAfterARepeatHasFoundTheDiskFull(t *testing.T) {
	for _, inMemory := range []bool{false, true} {
		s := awakeStory(t)
		if s.limitDisk(&wire.DiskLimit{NoGrowth: true}); inMemory {
			s.fenceOff("other", 0)
		}
		s.again("a", 0)
		if s.finish("ok", "k=v"); !inMemory {
			s.want("run a", "save 1 in term 1: slot0")
			s.ack()
		}
		if err := s.reply.Error; err.GetCode() != wire.CodeDiskFull || !err.EndsDoubt || err.Maybe {
			t.Fatalf("the repeat got %v", s.reply)
		}
		s.skip()
		s.limitDisk(nil)
		s.refusal("a", 0)
		s.restart()
		s.again("a", s.refusal("a", 0))
		s.want("run a")
	}
}

// Its first attempt may have been saved, and seen by others, before the loss took its receipt.
func TestARefusalEndsNoDoubtOnceItsActorHasLostState(t *testing.T) {
	s := leasedStory(t)
	s.disk["uk"] = []byte("v")
	page := s.state()
	page.Lost = true
	s.hear(s.leader, page)
	s.limitDisk(&wire.DiskLimit{NoGrowth: true})
	s.again("a", 0)
	s.finish("ok", "more=v")
	if s.want("run a", "#1 disk_full"); s.reply.Error.EndsDoubt {
		t.Error("it says that no attempt has taken effect")
	}
}

// The call for which the hook was started has run out of time, so the hook fails the next, which has a receipt.
func TestARefusedHookEndsNoDoubtOfACallThatWasSaved(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.finish("ok", "k=v")
	s.ack()
	s.kind.Wakes = true
	s.restart()
	s.shard.learnQuotas(&wire.Quota{Namespace: "default", Disk: &wire.DiskLimit{NoGrowth: true}, LimitsHooks: true})
	s.call("b")
	s.again("a", 0)
	a := s.running.actor
	s.shard.forget(a.work.queued.pop())
	s.skip()
	s.finish("", "woken=1")
	if s.want("#3 disk_full"); s.reply.Error.EndsDoubt {
		t.Error("it says that no attempt has taken effect")
	}
}

func TestNoAttemptWritesAfterARepeatHasFailed(t *testing.T) {
	for _, code := range []string{wire.CodeActorError, wire.CodeActorPanic, wire.CodeActorTimeout, wire.CodeBadRequest, wire.CodeTooLarge, wire.CodeQuotaExceeded} {
		s := awakeStory(t)
		s.call("a")
		s.shard.Finish(s.now, s.running, nil, wire.Errorf(code, "declined"))
		if s.want("run a", "#1 "+code); !s.reply.Unsaved {
			t.Errorf("%s counts, though its attempt may have been repeated", code)
		}
		s.again("a", 0)
		s.shard.Finish(s.now, s.running, nil, wire.Errorf(code, "declined"))
		s.want("run a", "save 1 in term 1: slot0")
		if s.ack(); s.reply.Unsaved || !s.reply.Error.GetEndsDoubt() {
			t.Errorf("the repeat got %v", s.reply)
		}
		s.skip()
		s.call("a")
		s.want("#3 unavailable")
	}
}

func TestAnInnerFailureWithAFenceIsAnAnswerThoughItWasGivenUpOn(t *testing.T) {
	s := awakeStory(t)
	s.call("a")
	s.callOut("other")
	first := s.inner.Seq
	s.pass(outcallTimeout)
	s.pass(TickEvery)
	s.hear(nodeA, &wire.Reply{Seq: first, Error: &wire.Error{Code: wire.CodeActorError, EndsDoubt: true}})
	s.skip()
	s.callOut("other")
	s.want("CALL default/doc/other")
}
