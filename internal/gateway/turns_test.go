package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// rush is a stage whose callers want the actors of a lost home. Their heir is abroad, one step there and back.
type rush struct {
	*stage
	passedOn map[string]bool // this datacenter has learned the actor's version
	atHeir   []*wire.Request
	crossed  int // attempts that have reached the heir
	actors   int // that have been called
}

const rushStep = 100 * ms

func newRush(t *testing.T) *rush { return &rush{stage: newStage(t), passedOn: map[string]bool{}} }

func notYet(key string) (*wire.Binding, *wire.Error) {
	return &wire.Binding{Key: key, Version: 1, Id: x, Home: yonder}, wire.Errorf(wire.CodeUnavailable, "not yet")
}

// callOrphans calls some more, each for the first time.
func (s *rush) callOrphans(n int, like *wire.Request) {
	for range n {
		m := like.CloneVT()
		m.Key, s.actors = callOf(s.actors).Key, s.actors+1
		s.submit(m)
	}
}

// lead answers as this datacenter's leader does, until the gateway asks no more.
func (s *rush) lead(pending bool) {
	for len(s.sent) > 0 {
		for _, f := range s.take() {
			m, asks := f.Body.(*wire.Ask)
			if !asks {
				s.atHeir, s.crossed = append(s.atHeir, f.Body.(*wire.Request)), s.crossed+1
				continue
			}
			answer := &wire.Answer{Seq: m.Seq, Binding: &wire.Binding{Key: m.Key, Version: 2, Id: x, Home: there}, SettledMs: 1 << 30}
			if s.passedOn[m.Key] = s.passedOn[m.Key] || !pending && !m.LacksTurn; !s.passedOn[m.Key] {
				answer.Binding, answer.Error = notYet(m.Key)
			}
			s.g.Receive(s.now, wire.Frame{From: self, Body: answer})
		}
	}
}

// step has the heir answer as many calls as it has room for, and put off the rest.
func (s *rush) step(room int) {
	s.hearRemote()
	s.wait(rushStep)
	arrived := s.atHeir
	s.atHeir = nil
	for i, m := range arrived {
		reply := &wire.Reply{Seq: m.Seq, Id: x}
		if i >= room {
			reply.Binding, reply.Error = notYet(m.Key)
		}
		s.g.Receive(s.now, wire.Frame{From: nodeThere, Body: reply})
	}
	s.lead(false)
}

// waitForTheTakeover has calls come while it is pending.
func (s *rush) waitForTheTakeover(calls int, like *wire.Request) {
	s.hearRemote()
	s.callOrphans(calls, like)
	s.lead(true)
}

func (s *rush) served() (n int) {
	for _, r := range s.replies {
		if r.Error == nil {
			n++
		}
	}
	return n
}

func (s *rush) leavesNothing() {
	s.Helper()
	own := s.g.tenantOf(wire.NamespaceOf(key))
	s.wait(wire.MaxTimeout)
	s.wait(turnRound)
	if s.g.usage != (usage{}) || own.turns.taken != 0 || len(own.turns.waiting)+len(own.turns.again) != 0 {
		s.Errorf("%+v and %+v are left", s.g.usage, own.turns)
	}
}

func TestAnHeirIsSentLittleMoreThanItHasRoomFor(t *testing.T) {
	for _, room := range []int{0, 5, 20} {
		s := newRush(t)
		s.waitForTheTakeover(1000, call())
		const steps = 40
		for range steps {
			s.callOrphans(20, call())
			s.step(room)
		}
		if s.crossed > steps*(room*4/3+leastTurns) {
			t.Errorf("stormed: an heir with room for %d calls was sent %d", steps*room, s.crossed)
		}
		if s.served() < steps*room*3/4 {
			t.Errorf("starved: an heir with room for %d calls served %d", steps*room, s.served())
		}
		s.leavesNothing()
	}
}

func TestAnHeirWithRoomSoonGetsAllTheCallsThatWaited(t *testing.T) {
	s := newRush(t)
	s.waitForTheTakeover(4000, call())
	for range 9 * time.Second / 2 / rushStep {
		s.step(4000)
	}
	if s.served() != 4000 || s.crossed != 4000 {
		t.Errorf("held back: %d calls were served, and %d sent", s.served(), s.crossed)
	}
	s.leavesNothing()
}

func TestACallThatWaitedForATakeoverIsSentSoonAfterItsEnd(t *testing.T) {
	s := newRush(t)
	s.waitForTheTakeover(1, call())
	for range 10 {
		s.hearRemote()
		s.wait(turnRound)
		s.lead(true)
	}
	s.wait(2 * maxBackoff)
	if s.lead(false); s.crossed != 1 {
		t.Errorf("%d calls were sent", s.crossed)
	}
}

func TestInALastingShortageTurnsGoToCallsThatHaveTimeLeft(t *testing.T) {
	s := newRush(t)
	s.hearRemote()
	const steps, room = 200, 5
	for range steps {
		s.callOrphans(4*room, call())
		s.step(room)
		for _, m := range s.atHeir {
			if left := time.Duration(m.TimeoutMs) * ms; left < turnTakes-turnRound {
				t.Fatalf("too late: a call was sent with %v left", left)
			}
		}
	}
	prompt := 0
	for _, r := range s.replies {
		if r.Error == nil && r.Held() < time.Second {
			prompt++
		} else if r.Error != nil && (r.Error.Maybe || r.Error.Code != wire.CodeUnavailable) {
			t.Fatalf("a call failed with %v", r.Error)
		}
	}
	if prompt < steps*room*3/4 {
		t.Errorf("too late: an heir with room for %d calls answered %d within a second", steps*room, prompt)
	}
	s.leavesNothing()
}

func TestCallsThatWaitForATurnKeepNoOtherOut(t *testing.T) {
	s := newRush(t)
	s.waitForTheTakeover(maxPending/2, call())
	s.waitForTheTakeover(1000, call())
	if s.g.load != 0 || s.g.requests != maxPending/2 || len(s.replies) != 1000 {
		t.Fatalf("%d wait, with a load of %d, and %d were given back", s.g.requests, s.g.load, len(s.replies))
	}
	s.replies = nil
	s.submit(call())
	s.leaderAnswers(runs(x, host1, 1))
	s.hostReplies(host1, nil)
	s.callerGets(outcome{id: x})
	s.leavesNothing()
}

func TestSlowHandlersDoNotHoldEveryTurn(t *testing.T) {
	s := newRush(t)
	s.waitForTheTakeover(30, call())
	for range 2 * time.Second / turnRound {
		s.hearRemote()
		s.wait(turnRound)
		s.lead(false)
	}
	if s.crossed != 30 {
		t.Errorf("held back: %d calls were sent", s.crossed)
	}
}

func TestANamespaceWaitsBehindNoOthersOrphans(t *testing.T) {
	s := newRush(t)
	s.waitForTheTakeover(1000, call())
	m := call()
	m.Key = "other" + key[len(wire.NamespaceOf(key)):]
	s.submit(m)
	if s.lead(false); s.crossed != 1 {
		t.Errorf("%d calls were sent", s.crossed)
	}
}

// Such a client would otherwise try seven times in its first second, each time at another node.
func TestAClientThatIsShortOfRoomWaitsForATurnAsAcrossACut(t *testing.T) {
	for name, throttled := range map[string]bool{"it says so": true, "its gateway begins to shed": false} {
		s, m := newRush(t), call()
		m.FailsOver, m.Throttled = true, throttled
		s.waitForTheTakeover(100, m)
		if !throttled {
			s.g.tenantOf(wire.NamespaceOf(key)).queue.patience.exhaust()
			s.wait(turnRound)
		}
		if len(s.replies) != 100 {
			t.Errorf("%s: %d calls were given back", name, len(s.replies))
		}
		for _, r := range s.replies {
			if err := r.Error; err.GetCode() != wire.CodeUnavailable || !err.CutOff || err.Maybe {
				t.Fatalf("%s: a call was given back with %v", name, err)
			}
		}
		s.leavesNothing()
	}
}
