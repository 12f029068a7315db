package gateway

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// behindFor has the leader report a backlog for a while, during which ten calls are always under way.
func (c crowd) behindFor(d time.Duration) {
	for range d / (50 * ms) {
		c.g.Receive(c.now, wire.Frame{From: self, Body: &wire.Answer{BacklogUs: 400_000}})
		for actor := range 10 {
			c.submit(callOf(actor))
		}
		c.wait(50 * ms)
		c.drain(&wire.Reply{HeldUs: 50_000})
	}
	c.replies = nil
}

func TestALeadersBacklogLimitsBytes(t *testing.T) {
	c := newCrowd(t)
	c.behindFor(time.Second)
	for actor := range 3 {
		m := callOf(actor)
		m.Body = make([]byte, 100<<10)
		c.submit(m)
	}
	if len(c.sent) != 1 || len(c.replies) != 0 {
		t.Errorf("of three large calls, %d were sent and %d refused", len(c.sent), len(c.replies))
	}
}

func TestABurstOverTheLimitIsServed(t *testing.T) {
	c := newCrowd(t)
	c.behindFor(time.Second)
	for actor := range 50 {
		c.submit(callOf(actor))
	}
	if len(c.sent) > 20 {
		t.Fatalf("%d calls were sent at once", len(c.sent))
	}
	c.drain(new(wire.Reply))
	for _, r := range c.replies {
		if r.Error != nil || r.Congested {
			t.Fatalf("replied %v", r)
		}
	}
	if len(c.replies) != 50 || c.g.usage != (usage{}) {
		t.Errorf("%d were answered, and %+v is left", len(c.replies), c.g.usage)
	}
}

func TestLastingOverloadIsRefusedOnArrivalAndNeverAfterAWait(t *testing.T) {
	m := newMill(t)
	m.run(time.Second, 1, 0)
	var late, warned, answered int
	for range 10 * time.Second / ms {
		for range 10 {
			request, arrived := call(), m.now
			request.Key = "flood/counter/" + string(rune('a'+m.g.Random()%26))
			m.g.Submit(m.now, request, func(r *wire.Reply) {
				switch {
				case r.Error == nil && r.Congested:
					warned++
					answered++
				case r.Error == nil:
					answered++
				case m.now != arrived || !r.Error.Full:
					late++
				}
			})
		}
		m.route()
		m.run(ms, 0, 0)
	}
	if late > 0 || warned == 0 || answered < 49_000 {
		t.Errorf("%d were answered, %d of them with a warning, and %d failed late", answered, warned, late)
	}
}

func TestARequestThatIsNeverAdmittedIsRefusedBeforeItsDeadline(t *testing.T) {
	c := newCrowd(t)
	c.behindFor(time.Second)
	for actor := range 20 {
		c.submit(callOf(actor))
	}
	c.take()
	hurried := callOf(0)
	hurried.TimeoutMs = 100
	c.submit(hurried)
	c.wait(50 * ms)
	c.callerGets(outcome{code: wire.CodeOverloaded})
}

func TestAnAskIsNotRepeatedWhileTheLeaderIsBehind(t *testing.T) {
	s := newStage(t)
	s.submit(call())
	s.take()
	for range 20 {
		s.g.Receive(s.now, wire.Frame{From: self, Body: &wire.Answer{BacklogUs: 1_500_000}})
		s.wait(100 * ms)
	}
	if len(s.sent) > 0 {
		t.Fatalf("sent %v", s.sent)
	}
	s.wait(patience)
	takeSent[*wire.Ask](s, leader)
}

func TestAnActorsCallDoesNotWaitForTheCallsThatWaitForIt(t *testing.T) {
	c := newCrowd(t)
	c.behindFor(time.Second)
	for actor := range 20 {
		c.submit(callOf(actor))
	}
	c.take()
	nested := callOf(20)
	nested.Chain = []string{y}
	c.submit(nested)
	takeSent[*wire.Request](c.stage, host1)
}
