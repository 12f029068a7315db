package gateway

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestEachWaitHasItsBucket(t *testing.T) {
	for bucket := range WaitBuckets {
		if us := uint32(WaitBound(bucket).Microseconds()); bucketOf(us) != bucket || bucketOf(us+1) != bucket+1 {
			t.Errorf("bucket %d ends at %d µs, which is counted in %d, and one more in %d", bucket, us, bucketOf(us), bucketOf(us+1))
		}
	}
	if bucketOf(wire.Microseconds(time.Hour)) >= WaitBuckets {
		t.Error("the longest wait has no bucket")
	}
}

func TestARequestIsCountedOnceWhereItCameIn(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, wire.Errorf(wire.CodeStaleRoute, "so it takes two attempts"))
	s.leaderAnswers(runs(x, host2, 2))
	s.hostReplies(host2, wire.Errorf(wire.CodeActorError, "which is no failure of Berth's"))

	fromRemote := &wire.Request{Op: wire.Op_CALL, Key: key, Method: "add", Id: x, Version: 1}
	s.g.Receive(s.now, wire.Frame{From: wire.NodeAddr(there, 0), Body: fromRemote})
	s.hostReplies(host2, nil)

	s.submit(&wire.Request{Op: wire.Op_LOOKUP, Key: key})
	s.wait(wire.MaxTimeout)

	var sum Tallies
	s.g.AddTallies(&sum)
	var got string
	for _, tally := range sum.Report() {
		last := len(tally.Waits) - 1
		got += fmt.Sprintf("%v: %d within %v, %d failed. ", tally.Op, tally.Waits[last], WaitBound(last), tally.Failed)
	}
	if want := "CALL: 1 within 64µs, 0 failed. LOOKUP: 1 within 12.582912s, 1 failed. "; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func BenchmarkTally(b *testing.B) {
	tallies, m, reply := new(Tallies), call(), new(wire.Reply)
	for b.Loop() {
		reply.HeldUs = (reply.HeldUs + 7919) % 200_000
		tallies.count(m, reply)
	}
}

// The call that carries a failed message succeeds, since the host saves the failure. It is still the actor's error.
func TestAFailedMessageIsCountedAsAnError(t *testing.T) {
	s, panicked := newStage(t), wire.Marshal(wire.Errorf(wire.CodeActorPanic, "oops"))
	finish := func(method string, kind wire.SocketEvent_Kind, reply []byte) {
		m := &wire.Request{Op: wire.Op_CALL, Method: method, Body: wire.Marshal(&wire.SocketEvent{Kind: kind})}
		s.g.account(m, nil, &wire.Reply{Body: reply})
	}
	finish(wire.SocketMethod, wire.SocketEvent_MESSAGE, panicked)
	finish(wire.SocketMethod, wire.SocketEvent_MESSAGE, nil)
	finish(wire.SocketMethod, wire.SocketEvent_CONNECT, panicked)
	finish("add", wire.SocketEvent_MESSAGE, panicked)
	s.g.account(call(), nil, &wire.Reply{Error: wire.KeyReused()})

	var sum Stats
	s.g.AddStats(&sum)
	got := map[string]uint64{}
	for i, count := range sum.Errors {
		if count > 0 {
			got[Codes[i]] = count
		}
	}
	if want := map[string]uint64{wire.CodeActorPanic: 1, wire.CodeKeyReused: 1}; !maps.Equal(got, want) {
		t.Errorf("the errors counted are %v, want %v", got, want)
	}
}
