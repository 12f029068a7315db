package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

func TestACallThatKeepsMissingItsActorAsksForATurn(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	for generation := range uint64(3) {
		if s.leaderAnswers(runs(x, host1, generation+1)).Starved {
			t.Fatalf("it asked for a turn after %d misses", generation)
		}
		s.hostReplies(host1, wire.Errorf(wire.CodeStaleRoute, "stopping"))
		s.wait(maxBackoff)
	}
	if !s.leaderAnswers(runs(x, host1, 4)).Starved {
		t.Error("it did not ask for a turn")
	}
}

func TestAForwardedCallAsksForItsTurnThoughItsRouteIsKnown(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	forwarded := &wire.Request{Op: wire.Op_CALL, Key: key, Id: x, Method: "add", Version: 1, Starved: true}
	s.g.Receive(s.now, wire.Frame{From: wire.NodeAddr(there, 0), Body: forwarded})
	if !s.leaderAnswers(runs(x, host1, 1)).Starved {
		t.Error("it did not ask for a turn")
	}
}
