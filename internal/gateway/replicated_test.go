package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

var saveName = []byte("the name of a Save")

func replicatedCall() *wire.Request {
	m := call()
	m.Replicated = true
	return m
}

// newStandbyStage has a namespace whose state is copied.
func newStandbyStage(t *testing.T) *stage {
	s := newStage(t)
	on := wire.NewStandbySettings(&wire.Namespace{Name: "default", Standby: wire.StandbyOn})
	s.g.Standby = func() *wire.StandbySettings { return on }
	return s
}

// hostAnswersReplicated expects the gateway to have passed a replicated call to host1, and gives it the reply.
func (s *stage) hostAnswersReplicated(reply *wire.Reply) *wire.Request {
	s.Helper()
	m := takeSent[*wire.Request](s, host1)
	if !m.Replicated {
		s.Fatalf("the host was not told to pass the request on: %v", m)
	}
	reply.Seq = m.Seq
	s.g.Receive(s.now, wire.Frame{From: host1, Body: reply})
	return m
}

// held has the gateway hold a reply to a replicated call, with its question to the leader still in s.sent.
func held(t *testing.T, reply *wire.Reply) *stage {
	s := newStandbyStage(t)
	s.submit(replicatedCall())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostAnswersReplicated(reply)
	if len(s.replies) > 0 {
		t.Fatalf("the caller has %v before there is a copy", s.replies)
	}
	return s
}

func (s *stage) holdsNothing() {
	s.Helper()
	if s.g.usage != (usage{}) || s.g.lines.count > 0 {
		s.Errorf("left over: %+v and %d lines", s.g.usage, s.g.lines.count)
	}
}

func TestAReplicatedReplyWaitsForItsCopy(t *testing.T) {
	for _, err := range []*wire.Error{nil, wire.Errorf(wire.CodeActorError, "that seat is taken"), wire.Errorf(wire.CodeBadRequest, "so is that one")} {
		s := held(t, &wire.Reply{LastSave: saveName, Error: err})
		if ask := s.leaderAnswers(&wire.Answer{Done: true}); ask.Op != wire.Op_AWAIT_COPY || ask.Id != x || string(ask.LastSave) != string(saveName) {
			t.Errorf("asked %v", ask)
		}
		if got := s.replies[0]; !got.Replicated || got.LastSave != nil {
			t.Errorf("replied %v", got)
		}
		s.callerGets(outcome{id: x, code: err.GetCode()})
		s.holdsNothing()
	}
}

func TestAReplicatedCallIsNeverDowngraded(t *testing.T) {
	inDoubt := outcome{wire.CodeNotReplicated, x, true}

	t.Run("the standby is off", func(t *testing.T) {
		s := newStage(t)
		s.submit(replicatedCall())
		s.callerGets(outcome{code: wire.CodeNotReplicated})
	})
	t.Run("the home is cut off", func(t *testing.T) {
		s := newStandbyStage(t)
		s.wait(time.Minute)
		s.submit(replicatedCall())
		s.leaderAnswers(runs(x, host1, 1))
		s.callerGets(outcome{code: wire.CodeNotReplicated})
	})
	t.Run("the cut begins once it has run", func(t *testing.T) {
		s := held(t, &wire.Reply{LastSave: saveName})
		for len(s.replies) == 0 {
			s.sent = nil
			s.wait(100 * time.Millisecond)
		}
		s.callerGets(inDoubt)
		s.holdsNothing()
	})
	t.Run("the host is too old, whatever it claims", func(t *testing.T) {
		s := newStandbyStage(t)
		s.submit(replicatedCall())
		s.leaderAnswers(runs(x, host1, 1))
		s.hostAnswersReplicated(&wire.Reply{Replicated: true})
		s.callerGets(inDoubt)
	})
	t.Run("a replicated kind's word does not outlast the standby", func(t *testing.T) {
		s := newStage(t)
		s.submit(call())
		s.leaderAnswers(runs(x, host1, 1))
		s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: takeSent[*wire.Request](s, host1).Seq, Replicated: true}})
		if s.replies[0].Replicated {
			t.Error("the caller was told so")
		}
	})
	t.Run("it streams", func(t *testing.T) {
		s := newStandbyStage(t)
		s.g.Stream(s.now, replicatedCall(), Caller{}, func(r *wire.Reply) { s.replies = append(s.replies, r) })
		s.callerGets(outcome{code: wire.CodeBadRequest})
	})
}

func TestAReplicatedCallIsRepeatedIfItsStateHasGone(t *testing.T) {
	s := held(t, &wire.Reply{LastSave: saveName, Body: []byte("first")})
	s.leaderAnswers(&wire.Answer{Error: wire.Errorf(wire.CodeStaleRoute, "rolled back")})
	if ask := s.leaderAnswers(runs(x, host1, 2)); ask.Id != x {
		t.Errorf("the repeat is not pinned: %v", ask)
	}
	if m := s.hostAnswersReplicated(&wire.Reply{LastSave: saveName, Body: []byte("second")}); !m.Repeat {
		t.Errorf("the repeat does not say that it is one: %v", m)
	}
	if s.leaderAnswers(&wire.Answer{Done: true}); string(s.replies[0].Body) != "second" {
		t.Errorf("replied %v", s.replies[0])
	}
	s.callerGets(outcome{id: x})
	s.holdsNothing()
}

// heldFromTheLine has the gateway hold a late reply to a replicated call whose repeat was waiting in line. It returns a call that is ahead.
func heldFromTheLine(t *testing.T) (s *stage, ahead *wire.Request) {
	s = newStandbyStage(t)
	s.submit(replicatedCall())
	s.leaderAnswers(runs(x, host1, 1))
	first := s.hostAnswersReplicated(&wire.Reply{LastSave: saveName})
	copied := takeSent[*wire.Ask](s, wire.LeaderAddr(s.g.Self.DC()))
	for range minPlaces {
		s.submit(call())
	}
	ahead, s.sent = s.sent[0].Body.(*wire.Request), nil
	s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Seq: copied.Seq, Error: wire.Errorf(wire.CodeStaleRoute, "restarted")}})
	if s.leaderAnswers(runs(x, host1, 1)); s.g.inLine != 1 {
		t.Fatalf("%d calls wait in line", s.g.inLine)
	}
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: first.Seq, LastSave: saveName}})
	return s, ahead
}

func TestALateReplyIsHeldThoughItsRepeatWaitsInLine(t *testing.T) {
	s, _ := heldFromTheLine(t)
	s.leaderAnswers(&wire.Answer{Done: true})
	s.callerGets(outcome{id: x})
}

func TestACallThatJoinedItsLineTwiceIsRefusedOnce(t *testing.T) {
	s, ahead := heldFromTheLine(t)
	s.leaderAnswers(&wire.Answer{Error: wire.Errorf(wire.CodeStaleRoute, "restarted")})
	s.wait(maxBackoff)
	if s.leaderAnswers(runs(x, host1, 1)); s.g.inLine != 1 {
		t.Fatalf("%d calls wait in line", s.g.inLine)
	}
	s.now = s.g.lineFor(ahead.Key).waiting[0].admitBy()
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: ahead.Seq}})
	s.replies = s.replies[1:]
	s.callerGets(outcome{code: wire.CodeInDoubt(wire.CodeOverloaded), id: x, maybe: true})
}

func TestHeldRepliesKeepNoOrdinaryCallWaiting(t *testing.T) {
	s := held(t, &wire.Reply{LastSave: saveName})
	holding := 1
	for s.sent = nil; ; s.sent = nil {
		if s.submit(replicatedCall()); len(s.replies) > 0 {
			break
		}
		s.hostAnswersReplicated(&wire.Reply{LastSave: saveName})
		holding++
	}
	s.callerGets(outcome{code: wire.CodeOverloaded})
	if holding < 2*minPlaces || holding > maxPending/2 {
		t.Errorf("it holds %d replies", holding)
	}
	if s.g.lines.count > 0 || s.g.load > 0 {
		t.Errorf("they keep places in %d lines, and a load of %d", s.g.lines.count, s.g.load)
	}
	s.submit(call())
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})
}
