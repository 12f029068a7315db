package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestAMoveThatMayComeLateIsRememberedThroughAFailover(t *testing.T) {
	for name, c := range map[string]struct {
		home          string
		late          bool
		failoverLease uint64
		want          bool
	}{
		"to another home":                          {"there", true, 0, true},
		"to its own home, which may fail over":     {"here", true, 1, true},
		"to its own home, which it will not leave": {"here", true, 0, false},
		"over a connection with deadlines":         {"there", false, 1, false},
	} {
		s, found := newStage(t), runs(x, host1, 1)
		s.submit(&wire.Request{Op: wire.Op_MOVE, Key: key, Home: c.home, IdempotencyKey: "7", BriefReply: c.late})
		found.Binding.FailoverLease = c.failoverLease
		s.leaderAnswers(found)
		if ask := takeSent[*wire.Ask](s, leader); ask.Version == 0 || ask.KeepToken != c.want {
			t.Errorf("a move %s asks {%v}", name, ask)
		}
	}
}

func TestAMoveSaysWhenAnEarlierAttemptMayBeOnItsWay(t *testing.T) {
	s := newStage(t)
	s.submit(&wire.Request{Op: wire.Op_MOVE, Key: key, Home: "there", IdempotencyKey: "7"})
	s.leaderAnswers(runs(x, host1, 1))
	first := takeSent[*wire.Ask](s, leader)
	s.wait(ChangeTimeout)
	s.leaderAnswers(runs(x, host1, 1))
	if second := s.leaderAnswers(&wire.Answer{Error: diskFull(true)}); first.Repeat || !second.Repeat {
		t.Errorf("asked %v, and then %v", first, second)
	}
	s.callerGets(outcome{code: wire.CodeDiskFull})
}
