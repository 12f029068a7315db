package gateway

import (
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestACallIsRepeatedOnlyWhileItsCallerIsThere(t *testing.T) {
	s := newStage(t)
	client := &stageClient{stage: s}
	s.g.Serve(s.now, call(), client)
	s.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](s, host1)
	s.wait(wire.HostTimeout)
	s.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](s, host1)

	client.gone = true
	s.wait(wire.HostTimeout)
	s.callerGets(outcome{code: wire.CodeTimeout, id: x, maybe: true})
}

func TestARecalledCallIsNotRepeatedForACallerWhoHasHungUp(t *testing.T) {
	s := newStage(t)
	client := &stageClient{stage: s}
	s.g.Serve(s.now, call(), client)
	s.leaderAnswers(runs(x, host1, 1))
	takeSent[*wire.Request](s, host1)
	s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Host: uint64(host1)}}) // the home finds it silent

	client.gone = true
	if s.leaderAnswers(runs(x, host1, 2)); len(s.sent) > 0 {
		t.Fatalf("repeated a call for nobody: %v", s.sent)
	}
	s.callerGets(outcome{code: wire.CodeTimeout, id: x, maybe: true})
	s.holdsNothing()
}

func TestACallGetsItsFirstAttemptThoughItsCallerHasHungUp(t *testing.T) {
	s := newStage(t)
	s.g.Serve(s.now, call(), &stageClient{stage: s, gone: true})
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})
}

// submitOverHTTP sends host1 a call whose caller then seems to hang up.
func submitOverHTTP(s *stage) {
	s.g.SubmitFor(s.now, call(), halfClosed{}, func(r *wire.Reply) { s.replies = append(s.replies, r) })
	s.leaderAnswers(runs(x, host1, 1))
}

type halfClosed struct{}

func (halfClosed) SeemsGone() bool { return true }

func TestACallOverHTTPIsAwaitedButNotRepeatedOnceItsCallerSeemsGone(t *testing.T) {
	s := newStage(t)
	submitOverHTTP(s)
	first := takeSent[*wire.Request](s, host1)
	for range 3 {
		s.wait(wire.HostTimeout)
		if s.leaderAnswers(runs(x, host1, 1)); len(s.sent) > 0 {
			t.Fatalf("repeated a call for nobody: %v", s.sent)
		}
	}
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: first.Seq, Id: x}})
	s.callerGets(outcome{id: x})
}

func TestARecalledCallIsNotRepeatedForACallerOverHTTPWhoHasHungUp(t *testing.T) {
	knownbug.Expect(t, "calls-repeated-for-nobody", "repeated a call for nobody")
	s := newStage(t)
	submitOverHTTP(s)
	takeSent[*wire.Request](s, host1)
	s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Host: uint64(host1)}}) // the home finds it silent
	if s.leaderAnswers(runs(x, host1, 2)); len(s.sent) > 0 {
		t.Fatalf("repeated a call for nobody: %v", s.sent)
	}
}

type stageClient struct {
	*stage
	gone bool
}

func (c *stageClient) Send(_ wire.Shard, r *wire.Reply) { c.replies = append(c.replies, r.CloneVT()) }

func (c *stageClient) Gone() bool { return c.gone }
