package gateway

import (
	"errors"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// pass lets time go by as a node does. A node of the other datacenter is heard meanwhile, and leads the shard there in the given term, if any.
func (s *stage) pass(d time.Duration, termThere uint64) {
	for end := s.now + d; s.now < end; s.now += 100 * time.Millisecond {
		s.mesh.Heard(s.now, wire.NodeAddr(there, 0), &wire.Status{Hears: []uint32{uint32(self)}, Leads: []uint64{termThere}})
		changed, _ := s.mesh.Settle(s.now)
		if changed {
			s.g.Reconsider(s.now)
		}
		s.g.Tick(s.now)
	}
}

// callerIsRefused expects one reply, which says that the request had no effect and that a prompt retry would be wasted.
func (s *stage) callerIsRefused(why string) {
	s.Helper()
	if len(s.replies) == 1 && (!s.replies[0].Error.GetCutOff() || !strings.Contains(s.replies[0].Error.Detail, why)) {
		s.Errorf("the caller got %v, want a lasting refusal that says %q", s.replies[0], why)
	}
	s.callerGets(outcome{code: wire.CodeUnavailable})
}

func TestAnElectionIsWaitedFor(t *testing.T) {
	s := newStage(t)
	s.mesh.Lead(0, 0)
	s.pass(time.Second, 1)
	s.submit(call())
	s.pass(1500*time.Millisecond, 1)
	s.mesh.Lead(0, 2)
	s.pass(100*time.Millisecond, 1)
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})
}

func TestAShardThatStaysWithoutALeaderIsRefusedAtOnce(t *testing.T) {
	s := newStage(t)
	s.g.StoreReady = func() error { return errors.New("it waits for a node") }
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})

	s.mesh.Lead(0, 0)
	s.pass(500*time.Millisecond, 1)
	s.submit(&wire.Request{Op: wire.Op_GET_OR_CREATE, Key: key + "2"})
	s.pass(2800*time.Millisecond, 1)
	s.callerIsRefused("has no leader: it waits for a node")

	s.submit(call()) // whose route to a host is still cached
	s.callerIsRefused("has no leader: it waits for a node")

	s.mesh.Lead(0, 2)
	s.pass(100*time.Millisecond, 1)
	s.submit(call())
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})
}

func TestAThawedGatewayWaitsToHearOfALeader(t *testing.T) {
	s := newStage(t)
	s.mesh.Lead(0, 0)
	s.wait(time.Minute)
	s.submit(call())
	if len(s.replies) != 0 {
		t.Fatalf("the caller got %v", s.replies[0])
	}
}

func TestAHomeWithNoLeaderIsRefusedAtOnce(t *testing.T) {
	s := newStage(t)
	s.pass(4*time.Second, 0)
	homedThere := func() *wire.Answer {
		return &wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there}}
	}
	s.submit(&wire.Request{Op: wire.Op_DESTROY, Key: key})
	s.leaderAnswers(homedThere())
	s.callerIsRefused("shard in there has no leader")

	// A call goes to a gateway of the home, which knows why.
	s.submit(call())
	s.leaderAnswers(homedThere())
	s.hostReplies(wire.NodeAddr(there, 0), &wire.Error{Code: wire.CodeUnavailable, Detail: "its own reason", CutOff: true})
	s.callerIsRefused("its own reason")
}

func TestALeaderThatCannotServeSoonIsNotAskedAgain(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.leaderAnswers(&wire.Answer{Error: &wire.Error{Code: wire.CodeUnavailable, Detail: "waits to hear from yonder", CutOff: true}})
	s.callerIsRefused("waits to hear from yonder")
}

// An overloaded gateway keeps extra room for requests that have been admitted before.
func TestAHomeAbroadIsToldThatACallWasAdmittedBefore(t *testing.T) {
	remote := &wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there}}
	for _, resumed := range []bool{false, true} {
		s := newStage(t)
		s.pass(time.Second, 1)
		m := call()
		m.Resumed = resumed
		s.submit(m)
		s.leaderAnswers(remote)
		first := takeSent[*wire.Request](s, nodeThere)
		s.pass(timeoutRemote+100*ms, 1)
		s.leaderAnswers(remote)
		if repeat := takeSent[*wire.Request](s, nodeThere); first.Resumed != resumed || !repeat.Resumed {
			t.Errorf("given resumed = %v, it was sent with %v, and repeated with %v", resumed, first.Resumed, repeat.Resumed)
		}
	}
}

func TestACallThatIsDelayedOnALinkIsNotRepeated(t *testing.T) {
	remote := &wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there}}
	s := newStage(t)
	s.pass(time.Second, 1)
	s.submit(call())
	s.leaderAnswers(remote)
	first := takeSent[*wire.Request](s, nodeThere)
	for range 4 {
		if s.pass(time.Second, 1); len(s.sent) > 0 {
			t.Fatalf("it sent %v", s.sent[0])
		}
		s.g.Receive(s.now, wire.Frame{From: nodeThere, Body: &wire.Delayed{Seq: first.Seq}})
	}
	s.pass(timeoutRemote+100*ms, 1) // the notices stop, and no reply comes
	s.leaderAnswers(remote)
	takeSent[*wire.Request](s, nodeThere)
}

func TestAHomeGivesBackAForwardedCallThatIsOnlyRefused(t *testing.T) {
	for _, limit := range []time.Duration{700 * ms, 3 * time.Second} {
		s := newStage(t)
		s.pass(time.Second, 1)
		m, began := call(), s.now
		m.Id, m.Version, m.TimeoutMs = x, 1, uint32(limit.Milliseconds())
		var took time.Duration
		for s.g.Receive(s.now, wire.Frame{From: nodeThere, Body: m}); len(s.sent) == 0 || s.sent[0].To != nodeThere; s.pass(100*ms, 1) {
			if took = s.now - began; took > 2*limit {
				t.Fatal("no reply")
			}
			if len(s.sent) > 0 {
				s.leaderAnswers(&wire.Answer{Error: wire.Errorf(wire.CodeNoHost, "none")})
			}
		}
		if err := takeSent[*wire.Reply](s, nodeThere).Error; err.GetCode() != wire.CodeNoHost || err.Maybe {
			t.Errorf("it is refused with %v", err)
		}
		if took > min(limit, timeoutRemote)-reasonTrip+100*ms { // a timer fires up to one step late
			t.Errorf("too late for the gateway abroad: refused after %v of %v", took, limit)
		}
	}
}

func TestACallThatItsHomeKeepsRefusingEndsWithThatReason(t *testing.T) {
	for limit := 1000 * ms; limit < 1500*ms; limit += 100 * ms {
		s := newStage(t)
		s.pass(time.Second, 1)
		m := call()
		m.TimeoutMs = uint32(limit.Milliseconds())
		s.submit(m)
		s.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there}})
		for len(s.replies) == 0 {
			wasSent := len(s.sent) > 0
			if s.pass(100*ms, 1); wasSent && len(s.replies) == 0 {
				s.hostReplies(nodeThere, wire.Errorf(wire.CodeNoHost, "none"))
			}
		}
		s.callerGets(outcome{code: wire.CodeNoHost})
	}
}
