package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// cutAMove cuts A off once a move to B has reached some point, and requires that the actor then answers on one side.
func cutAMove(t *testing.T, reached func(s *backupStage, last wire.Message) bool) {
	s := newBackupStage(t)
	s.write(s.call(dcA), 1, 1)
	s.drops = func(f wire.Frame) bool {
		s.cut[dcA] = s.cut[dcA] || reached(s, f.Body)
		return s.cut[dcA] && (f.From.DC() == dcA || f.To.DC() == dcA)
	}
	s.send(wire.Frame{
		From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Ask{Op: wire.Op_MOVE, Key: savedKey, Version: 1, Home: dcB, Token: 7},
	})
	if s.run(25 * time.Second); !s.cut[dcA] {
		t.Fatal("the move never got so far")
	}
	answered := false
	s.onAnswer = func(m wire.Message) { answered = answered || m.(*wire.Answer).Host != 0 }
	for _, dc := range []wire.DC{dcA, dcB} {
		s.send(wire.Frame{From: wire.NodeAddr(dc, gatewayNode), To: wire.LeaderAddr(dc), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}})
	}
	if s.run(time.Second); !answered {
		t.Error("the actor answers on neither side of the cut")
	}
}

func TestAnActorServesInACutThatComesBeforeItsMoveIsProposed(t *testing.T) {
	cutAMove(t, func(_ *backupStage, m wire.Message) bool { _, copied := m.(*wire.Copied); return copied })
}

// The home and the target are cut off together, so the copy goes through.
func TestAnActorServesInACutThatComesWhileItIsSlowToStop(t *testing.T) {
	for _, op := range []wire.Op{wire.Op_DESTROY, wire.Op_MOVE} {
		s := newStageWithoutFailover(t)
		h := s.call(dcA)
		s.write(h, 1, 1)
		s.run(5 * time.Second)
		h.deaf = true
		s.askAtA(&wire.Ask{Op: op, Key: savedKey, Version: 1, Home: dcB, Token: 7})
		s.run(500 * time.Millisecond)
		s.drops = func(f wire.Frame) bool { return (f.From.DC() <= dcB) != (f.To.DC() <= dcB) }
		s.run(1500 * time.Millisecond)
		h.deaf = false
		s.run(5 * time.Second)
		answered := false
		s.onAnswer = func(m wire.Message) { answered = answered || m.(*wire.Answer).Host != 0 }
		s.askAtA(&wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey})
		if s.run(time.Second); !answered {
			t.Errorf("after a %v, the actor does not answer at its home", op)
		}
	}
}

// A majority has been heard within the last second, but no longer answers.
func TestAnActorServesInACutThatComesJustBeforeItStops(t *testing.T) {
	for name, dropped := range map[string]func(wire.Frame) bool{
		"both ways": func(f wire.Frame) bool { return (f.From.DC() <= dcB) != (f.To.DC() <= dcB) },
		"one way":   func(f wire.Frame) bool { return f.From.DC() <= dcB && f.To.DC() > dcB },
	} {
		for _, op := range []wire.Op{wire.Op_DESTROY, wire.Op_MOVE} {
			s := newStageWithoutFailover(t)
			h := s.call(dcA)
			s.write(h, 1, 1)
			s.run(5 * time.Second)
			h.deaf = true
			s.askAtA(&wire.Ask{Op: op, Key: savedKey, Version: 1, Home: dcB, Token: 7})
			s.run(400 * time.Millisecond)
			s.drops, h.deaf = dropped, false
			s.run(10 * time.Second)
			answered := false
			s.onAnswer = func(m wire.Message) { answered = answered || m.(*wire.Answer).Host != 0 }
			s.askAtA(&wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey})
			if s.run(time.Second); !answered {
				t.Errorf("stranded: after a %v and a cut %s, the actor does not answer at its home", op, name)
			}
		}
	}
}

func TestAnActorServesInACutThatComesAsItsMoveIsProposed(t *testing.T) {
	knownbug.Expect(t, "cut-off-home-stops", "answers on neither side")
	cutAMove(t, func(s *backupStage, _ wire.Message) bool { return s.leaders[dcA].dir.InFlight(savedKey) })
}
