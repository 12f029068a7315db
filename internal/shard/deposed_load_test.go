package shard

import (
	"strconv"
	"testing"
	"time"

	"berth.dev/berth/internal/base/kv"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// homeRivals is a stage whose first datacenter has real hosts of a counter, and may have two leaders at once.
type homeRivals struct {
	*backupStage
	leaders map[wire.Addr]*Leader // by node
	hosts   map[wire.Addr]*homeCounterHost
	replies map[uint64]*wire.Reply
	seq     uint64
}

type homeCounterHost struct {
	s      *homeRivals
	config hosting.Config
	core   *hosting.Shard
	cutOff wire.Addr // the node to which it has no connection, or 0
	gone   bool
}

func newHomeRivals(t *testing.T) *homeRivals {
	s := &homeRivals{
		backupStage: &backupStage{stage: newStage(t, 3), T: t},
		leaders:     map[wire.Addr]*Leader{}, hosts: map[wire.Addr]*homeCounterHost{}, replies: map[uint64]*wire.Reply{},
	}
	for _, h := range s.stage.hosts {
		if h.dc == 0 {
			s.say(h, &wire.Heartbeat{Gone: true})
			h.frozen = true
		}
	}
	s.connect(s.stage.leaders[0])
	return s
}

// connect lets a leader and the hosts hear each other.
func (s *homeRivals) connect(l *Leader) {
	s.leaders[l.t.Self] = l
	l.t.Transmit = func(f wire.Frame) {
		switch h := s.hosts[f.To]; {
		case h != nil && h.cutOff != l.t.Self:
			s.after(tick, func() { h.core.Receive(s.now, f) })
		case h == nil && l == s.stage.leaders[0]:
			s.send(f)
		}
	}
}

func (s *homeRivals) startHost(number uint64) *homeCounterHost {
	h := &homeCounterHost{s: s, config: hosting.Config{
		Addr: wire.HostAddr(number), Lease: wire.ShortestLease, Wall: func() time.Time { return time.Unix(0, 0) },
		Kinds: []*hosting.Kind{{Name: kind[:len(kind)-1], Methods: []string{"add", "get"}, SleepAfter: time.Hour, CallTimeout: time.Second}},
	}}
	h.core, s.hosts[h.config.Addr] = hosting.NewShard(&h.config, 0, h), h
	s.homeEvery(hosting.HeartbeatEvery, h.Heartbeat)
	s.homeEvery(hosting.TickEvery, func() { h.core.Tick(s.now) })
	s.run(2 * time.Second)
	return h
}

func (h *homeCounterHost) Send(f wire.Frame) {
	if save, ok := f.Body.(*wire.Save); ok {
		f.Body = save.CloneVT()
	}
	if reply, ok := f.Body.(*wire.Reply); ok {
		h.s.replies[reply.Seq] = reply.CloneVT()
	} else if l := h.s.leaders[f.To]; l != nil && f.To != h.cutOff {
		h.s.after(tick, func() { l.Receive(h.s.now, f) })
	}
}

func (h *homeCounterHost) Heartbeat() {
	for node := range h.s.leaders {
		beat := &wire.Heartbeat{AskedAt: int64(h.s.now), Gone: h.gone}
		h.config.Introduce(beat)
		h.Send(wire.Frame{From: h.config.Addr, To: node, Body: beat})
	}
}

func (h *homeCounterHost) Run(c *hosting.Call) {
	stored, _ := c.Get("count")
	count, _ := strconv.Atoi(string(stored))
	if c.Request.Method == "add" {
		count++
		c.Put("count", []byte(strconv.Itoa(count)))
	}
	h.s.after(tick, func() { h.core.Finish(h.s.now, c, []byte(strconv.Itoa(count)), nil) })
}

// call does what the gateway of a third node does: it asks the present leader for a route, and sends the call along it.
// It returns the number of the reply.
func (s *homeRivals) call(method string) uint64 {
	route := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Create: true}).(*wire.Answer)
	if route.Error != nil {
		s.Fatal(route.Error)
	}
	s.seq++
	s.hosts[wire.Addr(route.Host)].core.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Request{
		Seq: s.seq, Op: wire.Op_CALL, Key: savedKey, Id: route.Binding.Id, Generation: route.Generation, StateSent: route.Woke,
		Method: method, IdempotencyKey: strconv.FormatUint(s.seq, 10),
	}})
	return s.seq
}

// count waits for a reply, which must be a success.
func (s *homeRivals) count(seq uint64) string {
	s.Helper()
	for limit := s.now + wire.MaxTimeout; s.replies[seq] == nil && s.now < limit; {
		s.run(tick)
	}
	reply := s.replies[seq]
	if reply == nil || reply.Error != nil {
		s.Fatalf("a call got {%v}", reply)
	}
	return string(reply.Body)
}

// A leader that has been replaced, and does not know it yet, must give no host an actor's state for a generation that it
// has placed only in its own memory. Its successor may have placed the same generation on the same host, after more writes.
func TestADeposedLeaderGivesNoHostOldState(t *testing.T) {
	for name, askedToo := range map[string]bool{"only the new leader is asked for the actor": false, "both leaders are": true} {
		t.Run(name, func(t *testing.T) {
			s := newHomeRivals(t)
			first := s.startHost(50)
			s.count(s.call("add"))
			second := s.startHost(51)
			s.run(hosting.HeartbeatEvery - s.now%hosting.HeartbeatEvery + 250*time.Millisecond)

			// The leader's node loses its two peers. It goes on for a second before it steps down, and commits nothing more.
			old, cutAt := s.stage.leaders[0], s.now
			old.t.Propose = func(kv.Batch) {}
			s.run(450 * time.Millisecond)
			s.homeEvery(tick, func() {
				if s.now > cutAt+time.Second {
					delete(s.leaders, old.t.Self)
				} else {
					old.Settle(s.now)
				}
			})

			// Another node is elected, to which the second host has no connection for now.
			s.electOn(0, s.diskOf(0))
			s.stage.leaders[0].t.Self = wire.NodeAddr(0, 2)
			s.connect(s.stage.leaders[0])
			second.cutOff = wire.NodeAddr(0, 2)
			first.Heartbeat()
			if got := s.count(s.call("add")); got != "2" {
				t.Fatalf("the second write counts %s", got)
			}

			// The first host shuts down in good order.
			first.core.Drain(s.now, time.Second)
			for first.core.Awake() > 0 {
				s.run(tick)
			}
			first.core.Close(s.now)
			first.gone = true
			first.Heartbeat()
			s.run(5 * tick)

			if askedToo { // by its own node's gateway, which gets no answer
				old.Receive(s.now, wire.Frame{From: old.t.Self, Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}})
			}
			read := s.call("get")
			s.run(300 * time.Millisecond)
			second.cutOff = 0
			if got := s.count(read); got != "2" {
				t.Errorf("a read counts %s, after a write that counted 2 was acknowledged", got)
			}
			s.run(2 * time.Second)
			if got := s.count(s.call("add")); got != "3" {
				t.Errorf("the third write counts %s, so the second is lost for good", got)
			}
		})
	}
}
