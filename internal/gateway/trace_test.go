package gateway

import (
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

type steps []string

func (s *steps) Asked(string)            { *s = append(*s, "asked") }
func (s *steps) Answered(*wire.Answer)   { *s = append(*s, "answered") }
func (s *steps) Retried(why *wire.Error) { *s = append(*s, "retried: "+why.Detail) }
func (s *steps) End(*wire.Reply)         { *s = append(*s, "ended") }

func TestASpanHearsOfEveryAttempt(t *testing.T) {
	s, got := newStage(t), new(steps)
	s.g.Trace = func(m *wire.Request) Span {
		m.Trace = &wire.Trace{Parent: "the gateway's"}
		return got
	}
	m := call()
	m.Trace = &wire.Trace{Parent: "the caller's"}
	s.submit(m)
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, wire.Errorf(wire.CodeStaleRoute, "it has gone"))
	s.leaderAnswers(runs(x, host2, 2))
	if sent := s.hostReplies(host2, nil); sent.Trace.GetParent() != "the gateway's" {
		t.Errorf("the host was sent the trace %v", sent.Trace)
	}
	if want := (steps{"asked", "answered", "retried: the actor is between hosts", "asked", "answered", "ended"}); !slices.Equal(*got, want) {
		t.Errorf("got %q, want %q", *got, want)
	}
}

func TestABadTraceNeverReachesAHost(t *testing.T) {
	for _, c := range []struct{ sent, want *wire.Trace }{
		{&wire.Trace{Parent: "p", State: "s"}, &wire.Trace{Parent: "p", State: "s"}},
		{&wire.Trace{Parent: "p", State: "\xff"}, &wire.Trace{Parent: "p"}},
		{&wire.Trace{Parent: "p", State: strings.Repeat("s", maxTraceState+1)}, &wire.Trace{Parent: "p"}},
		{&wire.Trace{Parent: "\xff"}, nil},
		{&wire.Trace{Parent: strings.Repeat("p", maxTraceParent+1)}, nil},
	} {
		s, m := newStage(t), call()
		m.Trace = c.sent
		s.submit(m)
		s.leaderAnswers(runs(x, host1, 1))
		if got := s.hostReplies(host1, nil).Trace; got.String() != c.want.String() {
			t.Errorf("%v reached the host as %v; want %v", c.sent, got, c.want)
		}
	}
}

func TestAHostCannotAddToTheCodesThatAreCounted(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, wire.Errorf("made_up", "by a host"))
	var sum Stats
	if s.g.AddStats(&sum); sum.Errors != [len(Codes)]uint64{0: 1} {
		t.Errorf("the errors are %v", sum.Errors)
	}
}
