package gateway

import (
	"slices"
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
	s.wait(timeout)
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

func TestAQueuedRequestIsNotStartedLateAfterAStall(t *testing.T) {
	c := newCrowd(t)
	c.behindFor(time.Second)
	for actor := 0; c.g.byNamespace["default"].queue.cost == 0; actor++ {
		c.submit(callOf(actor))
	}
	underWay := c.take()
	c.submit(&wire.Request{Op: wire.Op_GET_OR_CREATE, Key: key, TimeoutMs: 200})
	c.now += 300 * ms // and replies are read before the next Tick
	c.answer(underWay, new(wire.Reply))
	for _, f := range c.take() {
		if _, asked := f.Body.(*wire.Ask); asked {
			t.Fatal("it was started after its deadline")
		}
	}
	c.wait(0)
	refused := slices.ContainsFunc(c.replies, func(r *wire.Reply) bool { return r.Error.GetCode() == wire.CodeOverloaded && !r.Error.Maybe })
	if !refused {
		t.Errorf("replied %v", c.replies)
	}
}

// Over HTTP, all the requests that arrived during a stall count from its start. So each has waited longer than the last.
func TestTheBacklogOfAStallIsNoLastingOverload(t *testing.T) {
	c := newCrowd(t)
	stalled := c.now + ms
	c.now += time.Second
	for actor := range 80 {
		m := callOf(actor)
		m.TimeoutFrom = int64(stalled)
		c.submit(m)
		c.wait(5 * ms)
		if actor < 50 {
			c.answer(c.take(), new(wire.Reply))
		}
	}
	c.drain(new(wire.Reply))
	for _, r := range c.replies {
		if r.Error != nil || r.Congested {
			t.Fatalf("replied %v", r)
		}
	}
}

func TestANodeThatIsRefusingKeepsItsProcessorsFreeToRefuse(t *testing.T) {
	c := newCrowd(t)
	var runWait time.Duration
	c.g.RunWait = func(time.Duration) time.Duration { return runWait }
	refuses := func(hasWindow bool) bool {
		c.replies = nil
		m := callOf(0)
		m.FailsOver = hasWindow
		c.submit(m)
		c.drain(new(wire.Reply))
		return c.replies[0].Error != nil
	}
	runWait = 200 * ms
	if refuses(false) {
		t.Error("refused before the queue had overflowed")
	}
	c.behindFor(time.Second)
	for actor := 0; len(c.replies) == 0; actor++ {
		c.submit(callOf(actor % crowdSize))
	}
	c.drain(new(wire.Reply))
	if !refuses(false) || refuses(true) {
		t.Error("with an empty queue and no free processor, only a caller with no window is to be refused")
	}
	runWait = 0
	if refuses(false) {
		t.Error("refused with a free processor")
	}
	c.wait(refusingTime)
	runWait = 200 * ms
	if refuses(false) {
		t.Error("refused after the overload")
	}
}
