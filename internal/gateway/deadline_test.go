package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestARequestReadAfterItsDeadlineIsRefused(t *testing.T) {
	s, abandoned := newStage(t), call()
	s.wait(time.Second)
	abandoned.TimeoutMs, abandoned.TimeoutFrom = 300, int64(s.now-300*time.Millisecond)
	s.submit(abandoned)
	s.callerGets(outcome{code: wire.CodeTimeout})
}

func TestEveryHopGetsTheCallersDeadline(t *testing.T) {
	for _, op := range []wire.Op{wire.Op_CALL, wire.Op_DESTROY} {
		s, m := newStage(t), call()
		s.wait(time.Second)
		m.Op, m.TimeoutMs, m.TimeoutFrom = op, 300, int64(s.now-100*time.Millisecond)
		want := s.now + 200*time.Millisecond
		s.submit(m)
		s.wait(50 * time.Millisecond)
		first := time.Duration(s.leaderAnswers(runs(x, host1, 1)).Deadline)
		var second time.Duration
		if op == wire.Op_CALL {
			second = takeSent[*wire.Request](s, host1).Deadline(s.now+time.Second, wire.MaxTimeout)
		} else {
			second = time.Duration(takeSent[*wire.Ask](s, leader).Deadline)
		}
		if first != want || second != want {
			t.Errorf("%v: the deadlines are %v and %v, want %v", op, first, second, want)
		}
	}
}
