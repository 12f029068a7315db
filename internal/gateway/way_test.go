package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

var remote = wire.NodeAddr(there, 0)

func homedThere() *wire.Answer {
	return &wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there}}
}

// hear has the gateway's node hear from another, which hears it too.
func (s *stage) hear(node wire.Addr) {
	s.mesh.Heard(s.now, node, &wire.Status{Hears: []uint32{uint32(self)}, Leads: []uint64{1}})
	s.mesh.Settle(s.now)
	s.g.Reconsider(s.now)
}

func TestACallWithNoWayWaitsForOne(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(homedThere())
	s.wait(timeout - 1)
	if s.hear(wire.NodeAddr(there+1, 0)); len(s.sent) != 0 {
		t.Fatalf("sent %v with no way to the home", s.sent)
	}
	s.hear(remote)
	s.leaderAnswers(homedThere())
	s.hostReplies(remote, nil)
	s.callerGets(outcome{id: x})
}

func TestAReplyRetracesItsRequest(t *testing.T) {
	s, relay := newStage(t), wire.NodeAddr(there+1, 0)
	s.hear(remote) // this end has yet to notice the cut
	s.hear(relay)
	m := call()
	m.Id, m.Version = x, 1
	s.g.Receive(s.now, wire.Frame{From: remote, Via: relay, Hops: 2, Body: m})
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	if f := s.sent[0]; f.To != remote || s.mesh.View().Next(f) != relay {
		t.Errorf("the reply goes to %v by %v", f.To, s.mesh.View().Next(f))
	}
}
