package gateway

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"berth.dev/berth/internal/base/budget"
	"berth.dev/berth/internal/wire"
)

// The backlog is overdue, and at that floor of the budget it takes half of what the calls go through.
func TestNoCallIsRefusedForABacklogAfterACut(t *testing.T) {
	const load, step = 0.7, 600 * time.Microsecond // a step stops the mill for a millisecond
	m, b := newMill(t), budget.New(new(sync.Mutex), 4)
	m.g.Yield = b.Yield
	m.offerAt(load, 5*time.Second)

	var account budget.Account
	var readyAt, worked time.Duration
	var calls []*sojourns
	const length = 30 * time.Second
	for end := m.now + length; m.now < end; {
		b.Observe(m.now, shardTarget, shardTarget)
		if m.stalled = m.now >= readyAt; m.stalled {
			readyAt, worked = b.Charge(m.now, &account, step, 1), worked+ms
		}
		calls = append(calls, m.offerAt([]float64{load - 0.1, load + 0.1}[len(calls)%2], ms)) // whole calls
	}
	m.stalled = false
	m.offerAt(0, 3*time.Second)
	refused := 0
	for _, s := range calls {
		refused += s.refused
	}
	if refused > 0 {
		t.Errorf("%d calls were refused for the backlog", refused)
	}
	if worked < length/5 {
		t.Errorf("the backlog had the mill for %v of %v, though calls left 30%%", worked, length)
	}
}

// This node's own calls may all be prompt, while its writes fill the log of the node that leads the shard.
func TestBackgroundWorkYieldsToALeaderThatIsFarBehind(t *testing.T) {
	s, asked := newStage(t), 0
	s.g.Yield = func(time.Duration) { asked++ }
	for _, test := range []struct {
		backlog, since time.Duration
		want           int
	}{{shardTarget, ms, 0}, {300 * ms, ms, 1}, {300 * ms, time.Second, 0}} {
		asked = 0
		s.g.Receive(s.now, wire.Frame{From: wire.NodeAddr(here, 1), Body: &wire.Answer{BacklogUs: wire.Microseconds(test.backlog)}})
		if s.wait(test.since); asked != test.want {
			t.Errorf("%v after a backlog of %v, the budget was asked to yield %d times", test.since, test.backlog, asked)
		}
	}
}

// createAll makes so many actors at once, whose claims take so long. It returns how many the leader was told to refuse.
func (s *stage) createAll(count int, takes time.Duration) (refused int) {
	for range count {
		s.submit(&wire.Request{Op: wire.Op_GET_OR_CREATE, Key: key + strconv.FormatUint(s.g.Random(), 36)})
	}
	asks := s.take()
	s.wait(takes)
	for _, f := range asks {
		ask := f.Body.(*wire.Ask)
		answer := &wire.Answer{Seq: ask.Seq, Created: true, Binding: &wire.Binding{Key: ask.Key, Version: 1, Id: x}}
		if ask.NoRoomToCreate {
			answer = &wire.Answer{Seq: ask.Seq, Error: wire.Errorf(wire.CodeOverloaded, "behind")}
			refused++
		}
		s.g.Receive(s.now, wire.Frame{From: self, Body: answer})
	}
	s.replies = nil
	return refused
}

// After a handover a shard's callers come to a gateway that has no routes.
func TestSlowCreatesRefuseNoCallToAnActorThatExists(t *testing.T) {
	s, refused := newStage(t), 0
	s.createAll(10, ms)
	for range 5 {
		refused += s.createAll(40, 900*ms)
	}
	if counted := s.g.stats.Refusals[createsBehind]; refused == 0 || counted != uint64(refused) {
		t.Errorf("%d creates were to be refused, and %d were counted", refused, counted)
	}
	for actor := range crowdSize {
		s.submit(callOf(actor))
	}
	if len(s.replies) > 0 {
		t.Fatalf("%d calls were refused unasked: %v", len(s.replies), s.replies[0])
	}
	asks := s.take()
	if !asks[len(asks)-1].Body.(*wire.Ask).NoRoomToCreate {
		t.Fatal("there was room for all of them to create")
	}
	for _, f := range asks {
		answer := runs(x, host1, 1)
		answer.Seq = f.Body.(*wire.Ask).Seq
		s.g.Receive(s.now, wire.Frame{From: self, Body: answer})
	}
	if len(s.sent) != crowdSize {
		t.Errorf("%d of %d calls went to their host", len(s.sent), crowdSize)
	}
}
