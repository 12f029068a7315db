package gateway

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

const ms = time.Millisecond

// crowd is a stage with many awake actors: the even ones on host1, and the odd on host2.
type crowd struct{ *stage }

const crowdSize = 100

func callOf(actor int) *wire.Request {
	m := call()
	m.Key += strconv.Itoa(actor)
	return m
}

func newCrowd(t *testing.T) crowd {
	c := crowd{newStage(t)}
	for actor := range crowdSize {
		host := []wire.Addr{host1, host2}[actor%2]
		c.submit(callOf(actor))
		c.leaderAnswers(runs(x, host, 1))
		c.answer(c.take(), &wire.Reply{SavingUs: 1})
		c.callerGets(outcome{id: x})
	}
	return c
}

func (s *stage) take() []wire.Frame {
	defer func() { s.sent = nil }()
	return s.sent
}

func (s *stage) answer(calls []wire.Frame, like *wire.Reply) {
	for _, f := range calls {
		reply := like.CloneVT()
		reply.Seq = f.Body.(*wire.Request).Seq
		if reply.Id != "" { // the leader bears out what the host says of the commit
			s.g.Receive(s.now, wire.Frame{From: self, Body: &wire.Answer{BacklogUs: reply.SavingUs}})
		}
		s.g.Receive(s.now, wire.Frame{From: f.To, Body: reply})
	}
}

// trickle keeps ten calls at each host for 1.5 s. The hosts that are named answer after 300 ms, like the given reply.
// Any other answers at once.
func (c crowd) trickle(like *wire.Reply, slow ...wire.Addr) {
	for range 5 {
		var late []wire.Frame
		for actor := range 20 {
			c.submit(callOf(actor))
			if sent := c.take(); len(sent) > 0 && slices.Contains(slow, sent[0].To) {
				late = append(late, sent...)
			} else {
				c.answer(sent, new(wire.Reply))
			}
		}
		c.wait(300 * ms)
		c.answer(late, like)
	}
	c.drain(like)
	c.replies = nil
}

// drain answers calls until none is left in the admission queue.
func (c crowd) drain(like *wire.Reply) {
	for len(c.sent) > 0 {
		c.answer(c.take(), like)
	}
}

// refused calls every other actor from the first on, and counts the calls that are refused or held back.
func (c crowd) refused(first int) int {
	c.Helper()
	for actor := first; actor < crowdSize; actor += 2 {
		c.submit(callOf(actor))
	}
	for _, r := range c.replies {
		if r.Error.GetCode() != wire.CodeOverloaded || r.Error.Maybe {
			c.Fatalf("replied %v", r)
		}
	}
	passed := len(c.sent)
	c.drain(new(wire.Reply))
	c.replies = nil
	return crowdSize/2 - passed
}

func TestOnlyAStandingQueueIsOverload(t *testing.T) {
	const all = 300_000 // µs
	for _, test := range []struct {
		name         string
		reply        *wire.Reply
		slow         []wire.Addr
		first, other bool // whether calls to each host are refused
	}{
		{"slow handlers", &wire.Reply{HeldUs: all}, []wire.Addr{host1, host2}, false, false},
		{"one host is behind", &wire.Reply{}, []wire.Addr{host1}, true, false},
		{"both are", &wire.Reply{}, []wire.Addr{host1, host2}, true, true},
		{"the disk is", &wire.Reply{Id: x, HeldUs: all, SavingUs: all}, []wire.Addr{host1}, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCrowd(t)
			c.trickle(test.reply, test.slow...)
			if first, other := c.refused(0), c.refused(1); first > 0 != test.first || other > 0 != test.other {
				t.Errorf("refused %d and %d", first, other)
			}
			c.wait(2 * time.Second)
			if n := c.refused(0); n > 0 {
				t.Errorf("refused %d afterwards", n)
			}
		})
	}
}

func TestASilentHostIsNoOverload(t *testing.T) {
	c := newCrowd(t)
	for range 20 {
		for actor := 0; actor < crowdSize; actor += 2 {
			c.submit(callOf(actor))
		}
		c.take()
		if n := c.refused(1); n > 0 {
			t.Fatalf("refused %d", n)
		}
		c.wait(40 * ms)
	}
}

func TestCallsThatWaitForAnotherDatacenterFillNoValve(t *testing.T) {
	c := newCrowd(t)
	c.trickle(new(wire.Reply), host1, host2)
	for range 1000 {
		c.submit(call())
		c.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there}})
	}
	c.submit(callOf(0))
	c.hostReplies(host1, nil)
	c.callerGets(outcome{id: x})

	c.wait(wire.MaxTimeout)
	if c.g.usage != (usage{}) {
		t.Errorf("%+v is left", c.g.usage)
	}
}

func TestCallsThatWaitForAnAdoptionKeepNoOtherOut(t *testing.T) {
	c := newCrowd(t)
	c.trickle(new(wire.Reply), host1, host2)
	for range 1000 {
		c.submit(call())
		c.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there, FailoverLease: 1}, Error: wire.Errorf(wire.CodeUnavailable, "not yet")})
	}
	c.submit(callOf(0))
	c.hostReplies(host1, nil)
	c.callerGets(outcome{id: x})

	if c.wait(2 * maxBackoff); len(c.sent) != 1000 {
		t.Errorf("%d asked again", len(c.sent))
	}
	c.wait(wire.MaxTimeout)
	if c.g.usage != (usage{}) {
		t.Errorf("%+v is left", c.g.usage)
	}
}

func TestACallThatAnHeirHasNoRoomForWaitsOutsideTheWayToIt(t *testing.T) {
	s := newStage(t)
	s.hearRemote()
	s.submit(call())
	s.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 2, Id: x, Home: there}})
	forwarded := takeSent[*wire.Request](s, nodeThere)
	orphan, refusal := &wire.Binding{Key: key, Version: 1, Id: x, Home: yonder}, wire.Errorf(wire.CodeUnavailable, "not yet")
	s.g.Receive(s.now, wire.Frame{From: nodeThere, Body: &wire.Reply{Seq: forwarded.Seq, Binding: orphan, Error: refusal}})
	forwarded = takeSent[*wire.Request](s, nodeThere) // with a turn
	s.g.Receive(s.now, wire.Frame{From: nodeThere, Body: &wire.Reply{Seq: forwarded.Seq, Binding: orphan, Error: refusal}})
	if len(s.sent) != 0 || s.g.load != 0 || s.g.wayTo(nodeThere).load != 0 {
		t.Fatalf("%d frames were sent, and the call has a load of %d here and %d on its way", len(s.sent), s.g.load, s.g.wayTo(nodeThere).load)
	}
	s.wait(2 * maxBackoff)
	forwarded = takeSent[*wire.Request](s, nodeThere)

	// The same gateway, as an heir's.
	s.g.Receive(s.now, wire.Frame{From: nodeThere, Body: forwarded})
	s.leaderAnswers(&wire.Answer{Binding: orphan, Error: refusal})
	if reply := takeSent[*wire.Reply](s, nodeThere); !waitsItsTurn(reply.Error, reply.Binding, 0) {
		t.Errorf("it is given back as %v", reply)
	}
}

func TestAThrottledClientWaitsForAnAdoptionOutsideItsWindow(t *testing.T) {
	s, m := newStage(t), call()
	m.FailsOver, m.Throttled = true, true
	s.submit(m)
	s.leaderAnswers(&wire.Answer{Binding: &wire.Binding{Key: key, Version: 1, Id: x, Home: there, FailoverLease: 1}, Error: wire.Errorf(wire.CodeUnavailable, "not yet")})
	s.callerGets(outcome{code: wire.CodeUnavailable})
}

func TestAGatewayTellsItsLeaderWhenItIsShortOfRoom(t *testing.T) {
	for runWait, want := range map[time.Duration]bool{2 * ms: false, 25 * ms: true} {
		s := newStage(t)
		s.g.RunWait = func(time.Duration) time.Duration { return runWait }
		s.submit(call())
		if ask := takeSent[*wire.Ask](s, leader); ask.Crowded != want {
			t.Errorf("with a wait of %v for a core it asks {%v}", runWait, ask)
		}
	}
}

func TestAnswersThatWereGivenUpOnShowAQueueToo(t *testing.T) {
	c := newCrowd(t)
	for actor := range crowdSize {
		c.submit(callOf(actor))
	}
	calls := c.take()
	c.wait(timeout)
	for ten := range slices.Chunk(calls[:50], 10) {
		c.wait(50 * ms)
		c.answer(ten, new(wire.Reply))
	}
	if !c.g.limit.Shut(c.now) {
		t.Error("the valve is open")
	}
}

func TestACallInAQueueIsNotRepeated(t *testing.T) {
	c := newCrowd(t)
	c.submit(callOf(crowdSize - 2))
	c.take()
	c.trickle(new(wire.Reply), host1)
	if len(c.sent) > 0 {
		t.Fatalf("sent %v", c.sent)
	}
	c.wait(2 * time.Second) // the queue has stopped moving
	takeSent[*wire.Ask](c.stage, leader)
}

// spendBurstPlaces empties the bucket of extra places for the rest of a test, as an actor that stays hot does.
func (c crowd) spendBurstPlaces() { c.g.burst.fullAt = time.Hour }

func TestABurstOfCallsGetsExtraPlacesOnlyAtAQuickActor(t *testing.T) {
	const calls = 2500
	for name, test := range map[string]struct {
		first *wire.Reply
		want  int
	}{
		"quick":                 {&wire.Reply{HeldUs: 20}, calls - minPlaces},
		"quick, on a slow disk": {&wire.Reply{HeldUs: 50_020, SavingUs: 50_000}, calls - minPlaces},
		"slow":                  {&wire.Reply{HeldUs: 5000}, 1},
	} {
		c := newCrowd(t)
		for range calls {
			c.submit(callOf(0))
		}
		c.answer(c.take()[:1], test.first)
		if len(c.sent) != test.want {
			t.Errorf("%s: the first reply let %d calls go, want %d", name, len(c.sent), test.want)
		}
	}
}

func TestAnActorThatStaysHotRunsOutOfExtraPlaces(t *testing.T) {
	c := newCrowd(t)
	for range maxPlaces {
		c.submit(callOf(0))
	}
	for range 10 { // each caller calls again as soon as it is answered
		calls := c.take()
		c.wait(10 * ms)
		for _, f := range calls {
			c.answer([]wire.Frame{f}, new(wire.Reply))
			c.submit(callOf(0))
		}
	}
	if len(c.sent) > minPlaces*9/8 {
		t.Errorf("%d calls are at the host", len(c.sent))
	}
}

func TestAHotActorsCallersWaitInLine(t *testing.T) {
	c := newCrowd(t)
	c.spendBurstPlaces()
	for i := range minPlaces + maxLine {
		m := callOf(0)
		if m.IdempotencyKey = strconv.Itoa(i); i == minPlaces {
			m.TimeoutMs = 10
		}
		c.submit(m)
	}
	placed := c.take()
	if len(placed) != minPlaces {
		t.Fatalf("sent %d calls", len(placed))
	}
	c.submit(callOf(0))
	c.callerGets(outcome{code: wire.CodeOverloaded})

	// Its neighbours do not wait.
	c.submit(callOf(2))
	c.hostReplies(host1, nil)
	c.callerGets(outcome{id: x})

	// A call that ran out of time in the line did nothing, and is passed over.
	c.wait(10 * ms)
	c.callerGets(outcome{code: wire.CodeTimeout})
	c.answer(placed[:1], new(wire.Reply))
	if next := c.sent[0].Body.(*wire.Request).IdempotencyKey; len(c.sent) != 1 || next != strconv.Itoa(minPlaces+1) {
		t.Errorf("sent %d calls, the first being number %s", len(c.sent), next)
	}

	for c.answer(placed[1:], new(wire.Reply)); len(c.sent) > 0; {
		c.answer(c.take(), new(wire.Reply))
	}
	if g := c.g; g.pending.count() > 0 || g.lines.count > 0 || g.inLine != 0 || g.ways[ends{host1, host1}].load != 0 {
		t.Errorf("left %d requests, %d lines and %d in line", g.pending.count(), g.lines.count, g.inLine)
	}
}

func TestASlowActorOfferedTwiceWhatItCanDoKeepsAnswering(t *testing.T) {
	const handler = 50 * ms
	type queued struct {
		frame wire.Frame
		since time.Duration
	}
	var (
		c     = newCrowd(t)
		queue []queued
		seen  = map[string]bool{}
		codes = map[string]int{}
	)
	for range 1000 {
		for range 2 {
			c.g.Submit(c.now, callOf(0), func(reply *wire.Reply) { codes[reply.Error.GetCode()]++ })
		}
		for len(c.sent) > 0 {
			for _, f := range c.take() {
				switch m := f.Body.(type) {
				case *wire.Ask:
					answer := runs(x, host1, 1)
					answer.Seq = m.Seq
					c.g.Receive(c.now, wire.Frame{From: f.To, Body: answer})
				case *wire.Request:
					if !seen[m.IdempotencyKey] { // a repeat joins the first
						seen[m.IdempotencyKey], queue = true, append(queue, queued{f, c.now})
					}
				}
			}
		}
		c.wait(handler)
		c.answer([]wire.Frame{queue[0].frame}, &wire.Reply{HeldUs: wire.Microseconds(c.now - queue[0].since)})
		queue = queue[1:]
	}
	if codes[""] != 1000 || codes[wire.CodeTimeout] > 0 {
		t.Errorf("of 2,000 calls, by code: %v", codes)
	}
}

// The actor has not answered yet when the crowd comes, so all of it is let into the line.
func TestCallsThatHaveWaitedInLineForHalfOfTheirTimeAreRefused(t *testing.T) {
	const calls, handler = 2000, 15 * ms
	var (
		c     = newCrowd(t)
		queue []wire.Frame
		seen  = map[string]bool{}
		codes = map[string]int{}
	)
	c.spendBurstPlaces()
	for range calls {
		c.g.Submit(c.now, callOf(0), func(reply *wire.Reply) { codes[reply.Error.GetCode()]++ })
	}
	for end := c.now + wire.MaxTimeout; c.now <= end; {
		for len(c.sent) > 0 {
			for _, f := range c.take() {
				switch m := f.Body.(type) {
				case *wire.Ask:
					answer := runs(x, host1, 1)
					answer.Seq = m.Seq
					c.g.Receive(c.now, wire.Frame{From: f.To, Body: answer})
				case *wire.Request:
					if !seen[m.IdempotencyKey] { // a repeat joins the first
						seen[m.IdempotencyKey], queue = true, append(queue, f)
					}
				}
			}
		}
		if c.wait(handler); len(queue) > 0 {
			c.answer(queue[:1], &wire.Reply{HeldUs: wire.Microseconds(handler)})
			queue = queue[1:]
		}
	}
	if codes[""] < 500 || codes[""]+codes[wire.CodeOverloaded] != calls {
		t.Errorf("of 2,000 calls, by code: %v", codes)
	}
}

func TestOnePauseIsNotTakenForASlowActor(t *testing.T) {
	c := newCrowd(t)
	for range 200 {
		c.submit(callOf(0))
	}
	began, behind := c.now, c.take()
	c.wait(900 * ms)
	refused := 0
	for _, f := range behind {
		c.wait(ms / 4)
		c.answer([]wire.Frame{f}, &wire.Reply{HeldUs: wire.Microseconds(c.now - began)})
		c.replies = nil
		c.submit(callOf(0))
		refused += len(c.replies)
	}
	if refused > 0 {
		t.Errorf("refused %d calls, none of which would have waited 50 ms", refused)
	}
}

func TestOneSlowHandlerOfAStoppingActorRefusesNoCall(t *testing.T) {
	c := newCrowd(t)
	c.submit(callOf(0))
	slow := c.take()
	c.wait(450 * ms)
	c.submit(callOf(0))
	c.answer(c.take(), &wire.Reply{Error: wire.Errorf(wire.CodeStaleRoute, "it is stopping")})
	c.wait(450 * ms)
	c.answer(slow, &wire.Reply{HeldUs: wire.Microseconds(900 * ms)})
	c.leaderAnswers(runs(x, host2, 2))
	c.replies = nil
	for range 50 {
		c.submit(callOf(0))
	}
	if len(c.replies) > 0 {
		t.Errorf("refused %d calls for one slow handler", len(c.replies))
	}
}

func TestAHotActorGainsPlacesOnlyWhileItsCallsDoNotQueue(t *testing.T) {
	c := newCrowd(t)
	c.spendBurstPlaces()
	for range maxLine {
		c.submit(callOf(0))
	}
	cycles := func(n int, reply *wire.Reply) (placed int) {
		for range n {
			calls := c.take()
			c.wait(10 * ms)
			c.answer(calls, reply)
		}
		return len(c.sent)
	}
	if placed := cycles(10, &wire.Reply{HeldUs: 10_000, SavingUs: 10_000}); placed < minPlaces*3/2 {
		t.Errorf("%d places behind a slow disk", placed)
	}
	if placed := cycles(5, new(wire.Reply)); placed != minPlaces {
		t.Errorf("%d places behind a queue", placed)
	}
}

// A call that ends gives its place to others, which may end too before their own turn to be reconsidered.
func TestALineMayEndWhileItsHostIsLost(t *testing.T) {
	c := newCrowd(t)
	for range minPlaces + maxLine {
		m := callOf(0)
		m.TimeoutMs = 10
		c.submit(m)
	}
	c.g.Connected = func(wire.Addr) bool { return false }
	c.g.Reconsider(c.now + 10*ms)
	if g := c.g; len(c.replies) != minPlaces+maxLine || g.lines.count > 0 || g.inLine != 0 {
		t.Fatalf("%d replies, and %d left in %d lines", len(c.replies), g.inLine, g.lines.count)
	}
	if sent := slices.DeleteFunc(c.replies, func(r *wire.Reply) bool { return !r.Error.Maybe }); len(sent) != minPlaces {
		t.Errorf("%d calls may have been executed", len(sent))
	}
}

func TestALineKeepsNoBodiesOfCallsThatHaveEnded(t *testing.T) {
	c := newCrowd(t)
	body := make([]byte, wire.MaxBody)
	for i := range 200 {
		m := callOf(0)
		if m.Body = body; i > 1 {
			m.TimeoutMs = 1
		}
		c.submit(m)
		c.wait(ms)
	}
	kept := 0
	for _, r := range c.g.lineFor(callOf(0).Key).waiting {
		kept += len(r.GetBody())
	}
	if kept > c.g.pendingBytes {
		t.Errorf("the line keeps %d bytes, and %d are counted", kept, c.g.pendingBytes)
	}
}

func TestACallToASilentHostIsRepeatedDuringAnOverload(t *testing.T) {
	c := newCrowd(t)
	stranded := callOf(crowdSize - 2)
	c.submit(stranded)
	c.take()
	for range 10 {
		for actor := 1; actor < 20; actor += 2 {
			c.submit(callOf(actor))
		}
		calls := c.take()
		if c.wait(250 * ms); len(c.sent) > 0 {
			if ask := takeSent[*wire.Ask](c.stage, leader); ask.Key != stranded.Key || !c.g.limit.Shut(c.now) {
				t.Errorf("asked %v, or there is no overload", ask)
			}
			return
		}
		c.answer(calls, &wire.Reply{Id: x, HeldUs: 250_000, SavingUs: 250_000})
	}
	t.Error("it waits behind a queue that later calls have been through")
}

// Timers fire only at ticks, so a route may come for a call whose time is up.
func TestALateRouteIsNoOverload(t *testing.T) {
	s, hurried := newStage(t), call()
	hurried.TimeoutMs = 5
	s.submit(hurried)
	s.now += 10 * time.Millisecond
	s.leaderAnswers(runs(x, host1, 1))
	s.callerGets(outcome{code: wire.CodeTimeout})
}

// Destroying a tenant's actors may be the only way to get a node's memory back.
func TestAFewDestroysPassWhenMemoryIsExhausted(t *testing.T) {
	s := newStage(t)
	s.g.MaxPendingBytes = 0
	refused := 0
	submit := func(m *wire.Request) {
		s.g.Submit(s.now, m, func(reply *wire.Reply) {
			if reply.Error.GetCode() == wire.CodeOverloaded {
				refused++
			}
		})
	}
	submit(call())
	submit(&wire.Request{Op: wire.Op_DESTROY, Key: call().Key, Body: make([]byte, wire.MaxBody)})
	if refused != 2 {
		t.Fatal("a request that takes memory is let in")
	}
	for actor := range 1000 {
		submit(&wire.Request{Op: wire.Op_DESTROY, Key: callOf(actor).Key})
	}
	if asked := len(s.take()); asked == 0 || asked > 100 {
		t.Fatalf("%d destroys are let in", asked)
	}
}

// The line could not move until it had failed.
func TestACallThatItsOwnActorAwaitsSkipsTheLine(t *testing.T) {
	for name, test := range map[string]struct {
		waiter, method string
		want           int
	}{
		"a cycle":              {x, "add", 1},
		"another actor's call": {y, "add", 0},
		"between tasks":        {x, wire.TaskMethod, 0},
	} {
		c := newCrowd(t)
		for range 2 * minPlaces {
			c.submit(callOf(0))
		}
		c.take()
		m := callOf(0)
		m.Chain, m.Method = []string{test.waiter}, test.method
		c.submit(m)
		sent := c.take()
		if len(sent) != test.want {
			t.Errorf("%s: %d calls went to the host, want %d", name, len(sent), test.want)
		}
		if c.answer(sent, &wire.Reply{Error: wire.Errorf(wire.CodeCallCycle, "it waits")}); len(c.sent) > 0 {
			t.Errorf("%s: the refusal passed for a quick actor's reply, and let %d calls go", name, len(c.sent))
		}
	}
}
