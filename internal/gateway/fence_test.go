package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

// repeats has a call's host stay silent until the gateway tries again, and returns both attempts.
func (s *stage) repeats(m *wire.Request) (first, second *wire.Request) {
	s.Helper()
	s.submit(m)
	s.leaderAnswers(runs(x, host1, 1))
	first = takeSent[*wire.Request](s, host1)
	s.wait(wire.HostTimeout)
	s.leaderAnswers(runs(x, host1, 1))
	second = takeSent[*wire.Request](s, host1)
	if first.Repeat || !second.Repeat {
		s.Fatalf("sent %v, and then %v", first, second)
	}
	return first, second
}

func (s *stage) hears(to *wire.Request, reply *wire.Reply) {
	reply.Seq, reply.Id = to.Seq, to.Id
	s.g.Receive(s.now, wire.Frame{From: host1, Body: reply})
}

func (s *stage) callerWaits() {
	s.Helper()
	if len(s.replies) > 0 {
		s.Fatalf("replied %v", s.replies)
	}
}

func TestAReadThatHasBeenRepeatedIsNoAnswer(t *testing.T) {
	s := newStage(t)
	first, second := s.repeats(call())
	s.hears(first, &wire.Reply{Unsaved: true})
	s.callerWaits()
	s.hears(second, new(wire.Reply))
	s.callerGets(outcome{id: x})
}

func TestOnlyWhoeverWaitsTakesACallPastAFence(t *testing.T) {
	fenced := func() *wire.Reply { return &wire.Reply{Error: &wire.Error{Code: wire.CodeUnavailable, Fence: 7}} }
	t.Run("the gateway of a plain request", func(t *testing.T) {
		s := newStage(t)
		first, second := s.repeats(call())
		s.hears(second, fenced())
		third := takeSent[*wire.Request](s, host1)
		if third.Fence != 7 || !third.Repeat {
			t.Errorf("sent %v", third)
		}
		s.hears(first, new(wire.Reply)) // the result that the fence stood for
		s.callerWaits()
		s.hears(third, new(wire.Reply))
		s.callerGets(outcome{id: x})
	})
	t.Run("a client that fails over", func(t *testing.T) {
		s, m := newStage(t), call()
		m.FailsOver = true
		_, second := s.repeats(m)
		s.hears(second, fenced())
		if len(s.replies) != 1 || s.replies[0].Error.GetFence() != 7 || len(s.sent) > 0 {
			t.Errorf("replied %v and sent %v", s.replies, s.sent)
		}
	})
}

func diskFull(endsDoubt bool) *wire.Error {
	return &wire.Error{Code: wire.CodeDiskFull, EndsDoubt: endsDoubt}
}

// The first attempt is still on its way, and could save if room came back. Only a fence behind the refusal rules that out.
func TestARepeatThatFindsTheDiskFullIsNotLeftInDoubt(t *testing.T) {
	t.Run("with a fence", func(t *testing.T) {
		s := newStage(t)
		_, second := s.repeats(call())
		s.hears(second, &wire.Reply{Error: diskFull(true)})
		s.callerGets(outcome{code: wire.CodeDiskFull})
	})
	t.Run("without one, it is not said to be refused", func(t *testing.T) {
		s := newStage(t)
		_, second := s.repeats(call())
		s.hears(second, &wire.Reply{Error: diskFull(false)})
		s.callerGets(outcome{code: wire.CodeUnavailable, id: x, maybe: true})
	})
	t.Run("without one, once each attempt has been refused", func(t *testing.T) {
		s := newStage(t)
		first, second := s.repeats(call())
		s.hears(first, &wire.Reply{Error: diskFull(false)})
		s.hears(second, &wire.Reply{Error: diskFull(false)})
		s.callerGets(outcome{code: wire.CodeDiskFull})
	})
	t.Run("a later attempt may have passed that fence", func(t *testing.T) {
		s := newStage(t)
		first, _ := s.repeats(call())
		s.hears(first, &wire.Reply{Error: diskFull(true)})
		s.callerWaits()
	})
	t.Run("its client is told", func(t *testing.T) {
		s, m := newStage(t), call()
		m.FailsOver, m.Repeat, m.Id = true, true, x
		s.submit(m)
		s.leaderAnswers(runs(x, host1, 1))
		if s.hostReplies(host1, diskFull(true)); !s.replies[0].Error.EndsDoubt {
			t.Errorf("the client got %v", s.replies[0].Error)
		}
	})
}

func TestARepeatedCreateThatFindsTheDiskFullIsNotLeftInDoubt(t *testing.T) {
	s := newStage(t)
	s.submit(&wire.Request{Op: wire.Op_GET_OR_CREATE, Key: key})
	first := takeSent[*wire.Ask](s, leader)
	s.wait(AskTimeout)
	if second := s.leaderAnswers(&wire.Answer{Error: diskFull(true)}); first.Repeat || !second.Repeat {
		t.Errorf("asked %v, and then %v", first, second)
	}
	s.callerGets(outcome{code: wire.CodeDiskFull})
}

func TestOnlyWhoeverWaitsTakesACreatePastAFence(t *testing.T) {
	for _, m := range []*wire.Request{{}, {FailsOver: true}, {FailsOver: true, PassesFences: true}} {
		s := newStage(t)
		m.Op, m.Key = wire.Op_GET_OR_CREATE, key
		s.submit(m)
		s.leaderAnswers(&wire.Answer{Error: &wire.Error{Code: wire.CodeUnavailable, Fence: 7}})
		if m.PassesFences {
			if len(s.replies) != 1 || s.replies[0].Error.GetFence() != 7 || len(s.sent) > 0 {
				t.Errorf("the client may have been told no, but the gateway replied %v and sent %v", s.replies, s.sent)
			}
		} else if ask := takeSent[*wire.Ask](s, leader); ask.Fence != 7 {
			t.Errorf("for %v it asked %v", m, ask)
		}
	}
}

func TestAFailureWithAFenceIsCertainThoughARepeatIsOnItsWay(t *testing.T) {
	s := newStage(t)
	first, _ := s.repeats(call())
	s.hears(first, &wire.Reply{Error: &wire.Error{Code: wire.CodeActorError, EndsDoubt: true}})
	if len(s.replies) != 1 || s.replies[0].Error.Maybe || s.replies[0].Error.EndsDoubt {
		t.Errorf("replied %v", s.replies)
	}
}
