package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

// An attempt that is unanswered may only be late, and take effect after the next has been refused.
func TestARefusalIsCertainOnlyIfNoOtherAttemptIsAbout(t *testing.T) {
	refusal := func() *wire.Answer { return &wire.Answer{Error: &wire.Error{Code: wire.CodeUnavailable, CutOff: true}} }
	for _, op := range []wire.Op{wire.Op_DESTROY, wire.Op_MOVE, wire.Op_RESCHEDULE, wire.Op_GET_OR_CREATE} {
		// findHome takes a change as far as the attempt that may take effect. A get-or-create begins with that.
		findHome := func(s *stage) {
			if op != wire.Op_GET_OR_CREATE {
				s.leaderAnswers(runs(x, host1, 1))
			}
		}
		begin := func(t *testing.T) *stage {
			s, m := newStage(t), &wire.Request{Op: op, Key: key}
			if op == wire.Op_MOVE {
				m.Home = "there"
			}
			s.submit(m)
			findHome(s)
			return s
		}
		t.Run(op.String()+" is sent once", func(t *testing.T) {
			s := begin(t)
			s.leaderAnswers(refusal())
			s.wait(ChangeTimeout)
			s.callerGets(outcome{code: wire.CodeUnavailable})
		})
		t.Run(op.String()+" is sent again", func(t *testing.T) {
			s, want := begin(t), outcome{code: wire.CodeUnavailable, id: x, maybe: true}
			first := takeSent[*wire.Ask](s, leader)
			s.wait(ChangeTimeout)
			findHome(s)
			if second := s.leaderAnswers(refusal()); second.Seq == first.Seq {
				t.Fatalf("two attempts have the number %d", first.Seq)
			}
			if op == wire.Op_GET_OR_CREATE {
				want.id = ""
			}
			s.callerGets(want)
		})
	}
}
