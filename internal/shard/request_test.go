package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// answerTo puts a question to the first datacenter's leader, and returns its answer, if one comes within a second.
func (s *stage) answerTo(m *wire.Ask) (answer *wire.Answer) {
	s.onAnswer = func(got wire.Message) {
		if a, ok := got.(*wire.Answer); ok && a.Seq == m.Seq {
			answer = a
		}
	}
	s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: m})
	s.run(time.Second)
	return answer
}

func TestALeaderStartsNothingAfterItsDeadline(t *testing.T) {
	const key = kind + "k"
	s := newStage(t, 3)
	s.answerTo(&wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true, Deadline: int64(s.now)})
	if s.leaders[0].dir.Binding(key).Live() {
		t.Fatal("an abandoned call created an actor")
	}
	b := s.answerTo(&wire.Ask{Seq: 2, Op: wire.Op_CALL, Key: key, Create: true, Deadline: int64(s.now + time.Second)}).Binding
	s.answerTo(&wire.Ask{Seq: 3, Op: wire.Op_DESTROY, Key: key, Id: b.Id, Version: b.Version, Token: 7, Deadline: int64(s.now)})
	if !s.leaders[0].dir.Binding(key).Live() {
		t.Fatal("an abandoned destroy was carried out")
	}
}

func TestAChangeUnderTheKeyOfAnotherIsRefused(t *testing.T) {
	const key = kind + "k"
	s := newStage(t, 3)
	b := s.answerTo(&wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Create: true}).Binding
	change := func(op wire.Op, target wire.DC, idempotencyKey string) *wire.Answer {
		return s.answerTo(&wire.Ask{
			Seq: 2, Op: op, Key: key, Id: b.Id, Version: b.Version, Home: target, Token: wire.ChangeToken(op, target, idempotencyKey),
		})
	}
	first := change(wire.Op_RESCHEDULE, 0, "r")
	// The gateway of another datacenter names that as the home of any request but a move.
	if again := change(wire.Op_RESCHEDULE, 1, "r"); !again.Done || again.Generation != first.Generation {
		t.Errorf("a repeat got %v after %v", again, first)
	}
	change(wire.Op_MOVE, 0, "m")
	for _, answer := range []*wire.Answer{change(wire.Op_MOVE, 1, "m"), change(wire.Op_MOVE, 1, "r"), change(wire.Op_DESTROY, 0, "r")} {
		if answer.GetError().GetCode() != wire.CodeKeyReused {
			t.Errorf("a different change under a used key got %v", answer)
		}
	}
}
