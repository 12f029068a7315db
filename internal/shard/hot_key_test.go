package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func (s *backupStage) askAtA(m *wire.Ask) {
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: m})
}

// A socket's messages are calls.
func TestAStarvedCallRunsBeforeTheNextChangeAndDelaysThatOnlyOnce(t *testing.T) {
	for _, op := range []wire.Op{wire.Op_RESCHEDULE, wire.Op_MOVE, wire.Op_DESTROY} {
		s := newBackupStage(t)
		s.call(dcA)
		s.run(5 * time.Second)
		starved := &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Starved: true}
		generation := s.ask(dcA, starved).(*wire.Answer).Generation
		s.askAtA(&wire.Ask{Seq: 2, Op: op, Key: savedKey, Version: 1, Home: dcB, Token: 7})
		var last *wire.Answer
		s.onAnswer = func(m wire.Message) {
			if a := m.(*wire.Answer); a.Seq == starved.Seq {
				last = a
			}
		}
		for step := 1; step <= 15; step++ {
			s.askAtA(starved)
			s.run(100 * time.Millisecond)
			if step <= 3 && last.GetGeneration() != generation {
				t.Fatalf("a %v stopped the actor within %d ms of a starved call's route", op, 100*step)
			}
		}
		if last.Generation == generation {
			t.Errorf("starved calls have kept a %v waiting", op)
		}
	}
}

func TestOfTwoMovesThatMeetTheOneThatIsDueSoonerGoesFirst(t *testing.T) {
	for left, want := range map[uint32]wire.DC{5000: dcC, 9500: dcB, 1000: dcB, 0: dcB} {
		s := newBackupStage(t)
		s.call(dcA)
		s.run(5 * time.Second)
		s.askAtA(&wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Version: 1, Home: dcB, Token: 7, LeftMs: 9000})
		s.askAtA(&wire.Ask{Seq: 2, Op: wire.Op_MOVE, Key: savedKey, Version: 1, Home: dcC, Token: 8, LeftMs: left})
		s.run(2 * time.Second)
		if b := s.leaders[dcA].dir.Binding(savedKey); b.Version != 2 || b.Home != want {
			t.Errorf("with %d ms left to the second, the actor is at version %d in %d", left, b.Version, b.Home)
		}
	}
}
