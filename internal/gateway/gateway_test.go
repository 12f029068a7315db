package gateway

import (
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAStaleRouteIsRetried(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})

	// The next call goes straight to the host, which no longer runs the actor.
	s.submit(call())
	s.hostReplies(host1, wire.Errorf(wire.CodeStaleRoute, "not here"))

	// A refusal did nothing, so the call is free to reach even the key's next actor.
	if ask := s.leaderAnswers(runs(y, host2, 5)); ask.Id != "" {
		t.Errorf("a refused call was pinned to %s", ask.Id)
	}
	if m := s.hostReplies(host2, nil); m.Generation != 5 {
		t.Errorf("called generation %d, want 5", m.Generation)
	}
	s.callerGets(outcome{id: y})
}

func TestNothingWaitsAtAHostThatIsDeclaredDead(t *testing.T) {
	// declared has a route to host1 cached, and some calls waiting there, when it hears that host1 is dead.
	declared := func(t *testing.T, waiting int) *stage {
		s := newStage(t)
		s.submit(call())
		s.leaderAnswers(runs(x, host1, 1))
		s.hostReplies(host1, nil)
		s.callerGets(outcome{id: x})
		for range waiting {
			s.submit(call())
			takeSent[*wire.Request](s, host1)
		}
		s.g.Receive(s.now, wire.Frame{From: s.g.Self, Body: &wire.Answer{Host: uint64(host1)}})
		return s
	}

	t.Run("a call that was there is repeated at once, and pinned", func(t *testing.T) {
		s := declared(t, 1)
		if ask := s.leaderAnswers(runs(x, host2, 2)); ask.Id != x {
			t.Errorf("asked %v, want it pinned", ask)
		}
		s.hostReplies(host2, nil)
		s.callerGets(outcome{id: x})
	})

	t.Run("a new call asks for a route, which may lead there again", func(t *testing.T) {
		s := declared(t, 0)
		s.submit(call())
		s.leaderAnswers(runs(x, host1, 2))
		s.hostReplies(host1, nil)
		s.callerGets(outcome{id: x})

		s.submit(call())
		s.hostReplies(host1, nil)
		s.callerGets(outcome{id: x})
	})
}

func TestSilencePinsTheRetry(t *testing.T) {
	// unanswered starts a call that may or may not have run on x.
	unanswered := func(t *testing.T) (*stage, *wire.Request) {
		s := newStage(t)
		s.submit(call())
		s.leaderAnswers(runs(x, host1, 1))
		first := takeSent[*wire.Request](s, host1)
		s.wait(timeout)
		return s, first
	}

	t.Run("to the same actor and idempotency key", func(t *testing.T) {
		s, first := unanswered(t)
		if ask := s.leaderAnswers(runs(x, host2, 2)); ask.Id != x || ask.Create {
			t.Errorf("asked %v, want it pinned and unable to create", ask)
		}
		if second := s.hostReplies(host2, nil); second.IdempotencyKey == "" || second.IdempotencyKey != first.IdempotencyKey {
			t.Errorf("idempotency keys %q and %q, want one for both", first.IdempotencyKey, second.IdempotencyKey)
		}
		s.callerGets(outcome{id: x})
	})

	// replaced goes on to the news that x has just been destroyed, and that y has the key.
	replaced := func(t *testing.T) (*stage, *wire.Request) {
		s, first := unanswered(t)
		successor := runs(y, host2, 1)
		successor.SettledMs = 500
		s.leaderAnswers(successor)
		return s, first
	}

	t.Run("so the key's next actor is not called", func(t *testing.T) {
		s, _ := replaced(t)
		s.outcomeQueryFinds(&wire.Answer{SettledMs: 500})
		s.callerGets(outcome{code: wire.CodeStaleActor, id: x, maybe: true})
	})

	t.Run("unless the last one saved nothing", func(t *testing.T) {
		for _, next := range []wire.Addr{host2, host1} { // on the same host, only its number tells the old answer from the new
			s, first := replaced(t)
			s.outcomeQueryFinds(&wire.Answer{SettledMs: 20_000})
			s.leaderAnswers(runs(y, next, 1))
			// It ran there as a read, but may be writing on y by now.
			// The gateway names the actor in a reply by itself, so only an error would show that it had taken this one.
			s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: first.Seq, Id: x, Error: wire.Errorf(wire.CodeActorError, "late")}})
			s.g.Receive(s.now, wire.Frame{From: host1, Body: &wire.Reply{Seq: first.Seq, Id: x}})
			s.hostReplies(next, nil)
			s.callerGets(outcome{id: y})
		}
	})

	t.Run("and if it did, its receipt answers", func(t *testing.T) {
		s, _ := replaced(t)
		s.outcomeQueryFinds(&wire.Answer{Receipt: &wire.Reply{Id: x, Generation: 2}})
		s.callerGets(outcome{id: x})
	})

	t.Run("but not under the caller's own key, which may be an earlier request's", func(t *testing.T) {
		s, keyed := newStage(t), call()
		keyed.IdempotencyKey, keyed.KeepReceipt = "mine", true
		s.submit(keyed)
		s.leaderAnswers(runs(x, host1, 1))
		takeSent[*wire.Request](s, host1)
		s.wait(timeout)
		s.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 2, Id: x, Destroyed: true}})
		s.outcomeQueryFinds(&wire.Answer{Receipt: &wire.Reply{Id: x, Generation: 2}})
		s.callerGets(outcome{code: wire.CodeStaleActor, id: x, maybe: true})
	})

	t.Run("and even a plain refusal becomes a maybe", func(t *testing.T) {
		s, _ := unanswered(t)
		s.leaderAnswers(runs(x, host2, 2))
		s.hostReplies(host2, wire.Errorf(wire.CodeOverloaded, "busy"))
		s.callerGets(outcome{code: wire.CodeOverloaded, id: x, maybe: true})
	})
}

func TestSilenceFromTheLeaderIsNoMaybe(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	takeSent[*wire.Ask](s, leader)
	s.wait(defaultTimeout)
	s.callerGets(outcome{code: wire.CodeTimeout})
}

// A client that may fail over could not tell afterwards which of two actors its call had reached.
func TestANewActorMustBeConfirmed(t *testing.T) {
	s := newStage(t)
	failsOver := func(pin string) *wire.Request {
		m := call()
		m.FailsOver, m.Id = true, pin
		return m
	}
	successor := runs(y, host1, 1)
	successor.SettledMs = 0

	s.submit(failsOver(""))
	s.leaderAnswers(successor)
	s.callerGets(outcome{code: wire.CodeConfirmActor, id: y})

	s.submit(failsOver(y))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: y})

	// By now no call that was meant for the last actor can still be about.
	s.wait(settleTime)
	s.submit(failsOver(""))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: y})
}

// Its client may have been answered by another gateway, with the actor that has since been destroyed.
func TestARequestThatFailsOverCreatesOnlyAfterATombstoneThatItNames(t *testing.T) {
	for _, op := range []wire.Op{wire.Op_GET_OR_CREATE, wire.Op_CALL} {
		s := newStage(t)
		for _, named := range []uint64{0, 2} {
			s.submit(&wire.Request{Op: op, Key: key, Method: "add", FailsOver: true, Tombstone: named})
			ask := s.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 4, Id: x, Destroyed: true}})
			if ask.Version != named {
				t.Errorf("a %v that named version %d asked to create after %d", op, named, ask.Version)
			}
			s.callerGets(outcome{code: wire.CodeConfirmActor})
		}
	}
}

func TestACutOffHomeIsRefusedAtOnce(t *testing.T) {
	s := newStage(t)
	s.wait(5 * time.Second)
	for _, op := range []wire.Op{wire.Op_CALL, wire.Op_DESTROY, wire.Op_RESCHEDULE} {
		s.submit(&wire.Request{Op: op, Key: key, Method: "add"})
		s.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there}})
		if !s.replies[0].Error.CutOff {
			t.Errorf("%v does not tell of the cut", s.replies[0])
		}
		s.callerGets(outcome{code: wire.CodeUnavailable})
	}
}

func TestOverloadIsRefused(t *testing.T) {
	for name, body := range map[string][]byte{"too many requests": nil, "too many bytes": make([]byte, wire.MaxBody)} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			for range min(maxPending, maxPendingBytes/max(1, len(body))) {
				m := call()
				m.Body = body
				s.submit(m)
			}
			s.sent = nil
			s.submit(call())
			s.callerGets(outcome{code: wire.CodeOverloaded})

			// Those that were waiting time out, and there is room again.
			s.wait(defaultTimeout)
			s.replies = nil
			s.submit(call())
			s.leaderAnswers(runs(x, host1, 1))
			s.hostReplies(host1, nil)
			s.callerGets(outcome{id: x})
		})
	}
}

func TestBadInputGoesNoFurther(t *testing.T) {
	type request = *wire.Request
	long := func(n int) string { return strings.Repeat("a", n+1) }
	for _, c := range []struct {
		name, code string
		spoil      func(request)
	}{
		{"no operation", wire.CodeBadRequest, func(m request) { m.Op = 0 }},
		{"unknown operation", wire.CodeBadRequest, func(m request) { m.Op = 99 }},
		{"unknown namespace", wire.CodeUnknownNamespace, func(m request) { m.Key = "/lost/k" }},
		{"a long method where none is needed", wire.CodeBadRequest, func(m request) { m.Op, m.Method = wire.Op_LOOKUP, strings.Repeat("m", 65) }},
		{"space in the name", wire.CodeBadRequest, func(m request) { m.Key = "default/a counter/k" }},
		{"empty key", wire.CodeBadRequest, func(m request) { m.Key = "default/counter/" }},
		{"long key", wire.CodeBadRequest, func(m request) { m.Key += long(wire.MaxKey) }},
		{"key is not UTF-8", wire.CodeBadRequest, func(m request) { m.Key += "\xff" }},
		{"no method", wire.CodeBadRequest, func(m request) { m.Method = "" }},
		{"malformed ID", wire.CodeBadRequest, func(m request) { m.Id = "x" }},
		{"pinned lookup", wire.CodeBadRequest, func(m request) { m.Op, m.Id = wire.Op_LOOKUP, x }},
		{"move to nowhere", wire.CodeBadRequest, func(m request) { m.Op = wire.Op_MOVE }},
		{"unknown home", wire.CodeUnknownHome, func(m request) { m.Op, m.Home = wire.Op_MOVE, "atlantis" }},
		{"long idempotency key", wire.CodeBadRequest, func(m request) { m.IdempotencyKey = long(wire.MaxIdempotencyKey) }},
		{"idempotency key that is not UTF-8", wire.CodeBadRequest, func(m request) { m.IdempotencyKey = "\xff" }},
		{"large body", wire.CodeTooLarge, func(m request) { m.Body = []byte(long(wire.MaxBody)) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, m := newStage(t), call()
			c.spoil(m)
			s.submit(m)
			s.callerGets(outcome{code: c.code})
		})
	}
}
