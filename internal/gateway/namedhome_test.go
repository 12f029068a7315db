package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func callNamingAtlantis() *wire.Request {
	m := call()
	m.Home = "atlantis"
	return m
}

func TestAnActorThatExistsIsCalledWhateverHomeIsNamed(t *testing.T) {
	s := newStage(t)
	s.submit(callNamingAtlantis())
	if ask := s.leaderAnswers(runs(x, host1, 1)); ask.Create {
		t.Fatalf("it asked for a create in datacenter %d", ask.Home)
	}
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})
}

func TestAHomeIsUnknownForGoodOnlyToANodeThatIsSure(t *testing.T) {
	s, sure := newStage(t), false
	s.g.Sure = func() bool { return sure }
	move := callNamingAtlantis()
	move.Op = wire.Op_MOVE
	s.submit(move)
	s.callerGets(outcome{code: wire.CodeUnavailable})

	s.submit(callNamingAtlantis())
	if s.leaderAnswers(new(wire.Answer)); len(s.replies) > 0 {
		t.Fatalf("the caller got %v", s.replies)
	}
	sure = true
	s.leaderAnswers(new(wire.Answer))
	s.callerGets(outcome{code: wire.CodeUnknownHome})
}
