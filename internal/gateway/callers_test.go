package gateway

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"berth.dev/berth/internal/wire"
)

func TestCallersAreCountedByDatacenterButActorsAreNot(t *testing.T) {
	s := newStage(t)
	answer := func(followsAfter uint32) {
		if s.sent[0].To == leader {
			s.leaderAnswers(runs(x, host1, 1))
		}
		sent := takeSent[*wire.Request](s, host1)
		s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: sent.Seq, Generation: 1, FollowsAfter: followsAfter}})
		s.sent = nil
	}
	s.submit(call())
	answer(20)
	s.submit(call())
	answer(0) // by a host whose kind does not follow
	for _, chain := range [][]string{nil, nil, {y}} {
		m := call()
		m.Id, m.Version, m.Chain, m.IdempotencyKey = x, 1, chain, "k"
		s.g.Receive(s.now, wire.Frame{From: wire.NodeAddr(there, 0), Body: m})
		answer(20)
	}
	s.g.Tick(s.now + reportCallersEvery)
	want := &wire.Callers{Actors: []*wire.ActorCalls{{Key: key, ByDatacenter: []uint32{1, 2}, AfterSeconds: 20}}}
	if got := takeSent[*wire.Callers](s, leader); !proto.Equal(got, want) || s.replies[0].FollowsAfter != 0 {
		t.Errorf("the leader is told {%v}, and a caller {%v}", got, s.replies[0])
	}
}
