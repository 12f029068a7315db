package gateway

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/knownbug"
	"berth.dev/berth/internal/stream"
	"berth.dev/berth/internal/wire"
)

// Only an actor of which the home has heard this becomes a suspect, and only a suspect is ever quarantined.
func TestTheHomeHearsOfAStreamWhoseHostDied(t *testing.T) {
	knownbug.Expect(t, "stream-kills-hosts")
	s := newStage(t)
	open := func() {
		s.g.Stream(s.now, call(), Caller{ID: host2, Send: func(*wire.Part) {}}, func(*wire.Reply) {})
	}
	open()
	s.leaderAnswers(runs(x, host1, 1))
	sent := takeSent[*wire.Request](s, host1)
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: sent.Seq, Id: x, Opened: true}})
	s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Host: uint64(host1)}}) // it is declared dead
	s.wait(stream.Patience)
	open()
	if !slices.ContainsFunc(s.sent, func(f wire.Frame) bool {
		ask, _ := f.Body.(*wire.Ask)
		return ask.GetUnansweredBy() == 1
	}) {
		t.Errorf("the stream is opened again, and the home has not heard that its last host died of it: %v", s.sent)
	}
}
