package shard

import (
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// A leader hears that it is deposed only between turns, and its Reader shows whatever its node's replica has applied. So a
// leader whose turn is held up, as by a slow read of the disk, may read in that turn what its successor has committed.

// blindStage is a stage whose first datacenter has real hosts of a counter.
type blindStage struct {
	*backupStage
	listening *Leader // that the hosts' frames reach
	counters  []*blindHost
	replies   map[uint64]*wire.Reply
	seq       uint64
}

type blindHost struct {
	s      *blindStage
	config hosting.Config
	core   *hosting.Shard
	cutOff wire.Addr // the node to which it has no connection, or 0
	drains bool
}

func newBlindStage(t *testing.T) *blindStage {
	s := &blindStage{backupStage: &backupStage{stage: newStage(t, 3), T: t}, replies: map[uint64]*wire.Reply{}}
	for _, h := range s.hosts {
		if h.dc == 0 {
			s.say(h, &wire.Heartbeat{Gone: true})
			h.frozen = true
		}
	}
	s.blindConnect(s.leaders[0])
	return s
}

func (s *blindStage) blindHostAt(addr wire.Addr) *blindHost {
	for _, h := range s.counters {
		if h.config.Addr == addr {
			return h
		}
	}
	return nil
}

// blindConnect lets a leader and the hosts hear each other.
func (s *blindStage) blindConnect(l *Leader) {
	s.listening = l
	l.t.Transmit = func(f wire.Frame) {
		switch h := s.blindHostAt(f.To); {
		case h != nil && h.cutOff != l.t.Self:
			s.after(tick, func() { h.core.Receive(s.now, f) })
		case h == nil:
			s.send(f)
		}
	}
}

func (s *blindStage) blindEvery(period time.Duration, fn func()) {
	s.after(period, func() {
		fn()
		s.blindEvery(period, fn)
	})
}

func (s *blindStage) blindStartHost() *blindHost {
	h := &blindHost{s: s, config: hosting.Config{
		Addr: wire.HostAddr(uint64(50 + len(s.counters))), Lease: wire.ShortestLease, Wall: func() time.Time { return time.Unix(0, 0) },
		Kinds: []*hosting.Kind{{Name: kind[:len(kind)-1], Methods: []string{"add", "get"}, SleepAfter: 10 * time.Second, CallTimeout: time.Second}},
	}}
	h.core, s.counters = hosting.NewShard(&h.config, 0, h), append(s.counters, h)
	s.blindEvery(hosting.HeartbeatEvery, h.Heartbeat)
	s.blindEvery(hosting.TickEvery, func() { h.core.Tick(s.now) })
	h.Heartbeat()
	s.run(20 * tick)
	return h
}

func (h *blindHost) Send(f wire.Frame) {
	if save, ok := f.Body.(*wire.Save); ok {
		f.Body = save.CloneVT()
	}
	if reply, ok := f.Body.(*wire.Reply); ok {
		h.s.replies[reply.Seq] = reply.CloneVT()
	} else if l := h.s.listening; f.To == l.t.Self && f.To != h.cutOff {
		h.s.after(tick, func() { l.Receive(h.s.now, f) })
	}
}

func (h *blindHost) Heartbeat() {
	beat := &wire.Heartbeat{AskedAt: int64(h.s.now), Draining: h.drains}
	h.config.Introduce(beat)
	h.Send(wire.Frame{From: h.config.Addr, To: h.s.listening.t.Self, Body: beat})
}

func (h *blindHost) Run(c *hosting.Call) {
	stored, _ := c.Get("count")
	count, _ := strconv.Atoi(string(stored))
	if c.Request.Method == "add" {
		count++
		c.Put("count", []byte(strconv.Itoa(count)))
	}
	h.s.after(tick, func() { h.core.Finish(h.s.now, c, []byte(strconv.Itoa(count)), nil) })
}

// blindCall sends a call along a route, and waits for its reply.
func (s *blindStage) blindCall(route *wire.Answer, method string) *wire.Reply {
	s.Helper()
	s.seq++
	seq := s.seq
	s.blindHostAt(wire.Addr(route.Host)).core.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Request{
		Seq: seq, Op: wire.Op_CALL, Key: savedKey, Id: route.Binding.Id, Generation: route.Generation,
		Method: method, IdempotencyKey: strconv.FormatUint(seq, 10),
	}})
	for limit := s.now + 2*wire.MaxTimeout; s.replies[seq] == nil; s.run(tick) {
		if s.now > limit {
			s.Fatal("a call got no reply")
		}
	}
	return s.replies[seq]
}

// blindAdd makes a write by way of the present leader, and returns its route.
func (s *blindStage) blindAdd(want string) *wire.Answer {
	s.Helper()
	route := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Create: true}).(*wire.Answer)
	if route.Error != nil {
		s.Fatal(route.Error)
	}
	if reply := s.blindCall(route, "add"); string(reply.Body) != want {
		s.Fatalf("write %s got {%v}", want, reply)
	}
	return route
}

// blindHandOver elects another node. The old leader commits nothing more. If its replica follows, it reads its successor's commits.
func (s *backupStage) blindHandOver(follows bool) (old *Leader) {
	old, data := s.leaders[0], s.disk(0)
	if old.t.Propose = func(kv.Batch) {}; !follows {
		data = s.diskOf(0)
	}
	s.electOn(0, data)
	s.leaders[0].t.Self = wire.NodeAddr(0, 2)
	return old
}

var blindCases = map[string]bool{"its replica applies nothing meanwhile": false, "its replica follows the new leader": true}

// Only the leader that made a reservation knows whether it has started, and may give its generation to another host.
// So no earlier leader may start it.
func TestAHeldUpLeaderStartsNoReservationOfItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, follows := range blindCases {
		t.Run(name, func(t *testing.T) {
			s := newBlindStage(t)
			first := s.blindStartHost()
			s.blindAdd("1")
			s.run(12 * time.Second) // it sleeps
			second := s.blindStartHost()
			s.run(time.Second)
			for !s.leaders[0].t.Idle() {
				s.run(tick)
			}

			// The leader takes a gateway's question from its inbox, and is held up for about 120 ms. The store hands the shard
			// to another node, to which the second host has no connection for 2 s.
			turnBegan, old := s.now, s.blindHandOver(follows)
			s.blindConnect(s.leaders[0])
			second.cutOff = s.leaders[0].t.Self
			s.after(2*time.Second, func() { second.cutOff = 0 })
			first.Heartbeat()
			s.blindAdd("2")

			// The first host drains, so the actor sleeps, and the new leader reserves its next generation on the second.
			first.drains = true
			first.Heartbeat()
			first.core.Drain(s.now, time.Second)
			s.run(100 * time.Millisecond)

			// The old leader finishes its turn, and then hears that it is deposed. The gateway keeps any route that it gives.
			var kept *wire.Answer
			s.onAnswer = func(m wire.Message) { kept = m.(*wire.Answer) }
			old.Receive(turnBegan, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}})
			old.Settle(turnBegan)
			s.onAnswer = nil
			if kept.GetHost() == 0 {
				return
			}

			// The new leader has not heard the second host of late, and so wakes the actor on a third.
			s.blindStartHost()
			s.run(turnBegan + 1500*time.Millisecond - s.now)
			current := s.blindAdd("3")

			// All links work again.
			s.run(turnBegan + 3*time.Second - s.now)
			for i := range 12 {
				want := strconv.Itoa(4 + i)
				s.blindAdd(want)
				read := s.blindCall(kept, "get")
				if read.Error == nil && string(read.Body) != want && (i == 0 || i == 11) {
					t.Errorf("after %v, generation %d on %v counts %s, while generation %d on %v has had a write acknowledged that counts %s",
						(s.now - turnBegan).Round(time.Second), kept.Generation, wire.Addr(kept.Host), read.Body, current.Generation, wire.Addr(current.Host), want)
				}
				s.run(5 * time.Second)
			}
		})
	}
}

// An inspection shows the actor's state, or fails. It never shows a lower generation than a caller has seen.
func TestAHeldUpLeaderShowsNoActorAsEmpty(t *testing.T) {
	for name, follows := range blindCases {
		t.Run(name, func(t *testing.T) {
			s := newBackupStage(t)
			b, l := s.latest(), s.leaders[0]
			inspect := &wire.Inspect{Seq: 1, Key: savedKey, Id: b.Id, Limit: 10}
			before := s.ask(0, inspect).(*wire.Inspected)
			for !l.t.Idle() {
				s.run(tick)
			}

			// The proof of the lead commits. The leader takes the news of that from its inbox, and is held up.
			l.t.Propose = func(kv.Batch) {}
			l.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: inspect})
			l.Settle(s.now)
			turnBegan, old := s.now, s.blindHandOver(follows)
			s.run(time.Second)
			if err := s.moveTo(1); err != nil {
				t.Fatal(err)
			}

			var shown *wire.Inspected
			s.onAnswer = func(m wire.Message) { shown, _ = m.(*wire.Inspected) }
			old.Committed(turnBegan)
			old.Settle(turnBegan)
			if shown != nil && shown.Error == nil && (len(shown.Entries) < len(before.Entries) || shown.Generation < before.Generation) {
				t.Errorf("an inspection shows generation %d with %d entries, after one that showed generation %d with %d",
					shown.Generation, len(shown.Entries), before.Generation, len(before.Entries))
			}
		})
	}
}
