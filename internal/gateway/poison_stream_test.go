package gateway

import (
	"slices"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/internal/wire/stream"
)

// Only an actor of which the home has heard this becomes a suspect, and only a suspect is ever quarantined.
func TestTheHomeHearsOfAStreamWhoseHostDied(t *testing.T) {
	s := newStage(t)
	open := func() {
		s.g.Stream(s.now, call(), Caller{ID: host2, Send: func(*wire.Part) {}}, func(*wire.Reply) {})
	}
	open()
	s.leaderAnswers(runs(x, host1, 1))
	sent := takeSent[*wire.Request](s, host1)
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: sent.Seq, Id: x, Opened: true}})
	s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Host: uint64(host1)}}) // it is declared dead
	s.wait(stream.MaxWait)
	open()
	if !slices.ContainsFunc(s.sent, func(f wire.Frame) bool {
		ask, _ := f.Body.(*wire.Ask)
		return ask.GetUnansweredBy() == 1
	}) {
		t.Errorf("the stream is opened again, and the home has not heard that its last host died of it: %v", s.sent)
	}
}

func TestEachWayOfLosingAHostReportsItsOpenStream(t *testing.T) {
	for name, lose := range map[string]func(*stage){
		"its connection closes": func(s *stage) {
			s.g.Connected = func(wire.Addr) bool { return false }
			s.g.Reconsider(s.now)
		},
		"it is declared dead": func(s *stage) {
			s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Host: uint64(host1)}})
		},
		"it falls silent": func(s *stage) { s.wait(stream.MaxWait) },
	} {
		s := openedStream(t)
		if lose(s); !reportsStream(s) {
			t.Errorf("%s, and the home does not hear of its stream", name)
		}
	}
}

func TestAStreamThatItsHostDidNotBreakIsNotReported(t *testing.T) {
	for name, event := range map[string]func(*stage){
		"its caller goes": func(s *stage) { s.g.HangUp(host2) },
		"the node stops":  func(s *stage) { s.g.BreakStreams() },
		"another host dies": func(s *stage) {
			s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Host: uint64(host2)}})
		},
	} {
		s := openedStream(t)
		if event(s); reportsStream(s) {
			t.Errorf("%s, and the stream is reported", name)
		}
	}
}

func openedStream(t *testing.T) *stage {
	s := newStage(t)
	s.g.Stream(s.now, call(), Caller{ID: host2, Send: func(*wire.Part) {}}, func(*wire.Reply) {})
	s.leaderAnswers(runs(x, host1, 1))
	sent := takeSent[*wire.Request](s, host1)
	s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: sent.Seq, Id: x, Opened: true}})
	return s
}

func reportsStream(s *stage) bool {
	return slices.ContainsFunc(s.sent, func(f wire.Frame) bool {
		ask, _ := f.Body.(*wire.Ask)
		return ask.GetUnansweredBy() == 1 && ask.Op == wire.Op_LOOKUP && ask.Key == call().Key && ask.Id == x
	})
}
