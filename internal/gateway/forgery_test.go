package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
)

// A gateway numbers its requests in order, so any host can guess those of other namespaces' calls.
func TestOnlyTheHostThatWasCalledCanAnswer(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	m := takeSent[*wire.Request](s, host1)

	s.g.Receive(s.now, wire.Frame{From: host2, Body: &wire.Reply{Seq: m.Seq, Id: x}})
	if len(s.replies) > 0 {
		t.Fatalf("a forged reply was passed on: %v", s.replies)
	}
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: m.Seq, Id: x}})
	s.callerGets(outcome{id: x})
}

// The hash that picks a shard is easily run backwards, so a tenant can make up a key with the same as any other.
func TestAKeyWithTheSameHashGetsNobodyElsesCalls(t *testing.T) {
	const victim, twin = "acme/doc/payroll-2027-01", "evil/doc/0122163bxSgm4zy"
	if wire.HashKey(victim) != wire.HashKey(twin) {
		t.Fatal("these are no twins")
	}
	s := newStage(t)
	s.submit(&wire.Request{Op: wire.Op_CALL, Key: twin, Method: "add"})
	s.leaderAnswers(runs(y, host2, 1))
	s.hostReplies(host2, nil)
	s.callerGets(outcome{id: y})

	s.submit(&wire.Request{Op: wire.Op_CALL, Key: victim, Method: "add"})
	if s.sent[0].To == host2 {
		t.Fatalf("another namespace's host was sent %v", s.sent[0].Body)
	}
}
