package shard

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/base/event"
	"berth.dev/berth/internal/base/kv"
	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// The simulator splits a datacenter only into two sides. This is a small one that cuts single connections. It has real leaders and
// real hosts of a counter in one datacenter, and deposed leaders go on for up to 2.5 s without knowing. Each of three gateways
// believes a leader on its own node. Every answer must follow all those that were given before its call began.

// homeLink is a host's connection to a node. Until a time it holds frames back, or loses them.
type homeLink struct {
	until, last time.Duration
	drop        bool
}

// homeRun is one run.
type homeRun struct {
	*backupStage
	*rand.Rand
	seed    int
	leaders [3]*Leader // by node: the one that believes that it leads
	hosts   []*homeRunHost
	links   map[[2]wire.Addr]*homeLink
	waits   map[uint64]func(wire.Message)
	seq     uint64
	acked   map[string]int    // by key: the highest count in any answer
	owner   map[string]uint64 // by key and count: the write that made it
	routes  [3]map[string]*wire.Answer
	cutting bool // a leader has been cut off, and has no successor yet
	oks     int
	nhosts  uint64
	stop    bool
}

type homeRunHost struct {
	s          *homeRun
	config     hosting.Config
	core       *hosting.Shard
	dead       bool
	drain      bool
	pausedTill time.Duration
}

func (s *homeRun) link(h, n wire.Addr) *homeLink {
	k := [2]wire.Addr{h, n}
	if s.links[k] == nil {
		s.links[k] = new(homeLink)
	}
	return s.links[k]
}

// carry takes a frame over a connection, in either direction and in order.
func (s *homeRun) carry(h *homeRunHost, n wire.Addr, fn func()) {
	l := s.link(h.config.Addr, n)
	if h.dead || l.drop && s.now < l.until {
		return
	}
	at := max(s.now+tick, l.until, l.last, h.pausedTill)
	if at-s.now > 3900*tick {
		return
	}
	l.last = at
	s.after(at-s.now, fn)
}

func (s *homeRun) host(a wire.Addr) *homeRunHost {
	for _, h := range s.hosts {
		if h.config.Addr == a {
			return h
		}
	}
	return nil
}

func (s *homeRun) toHost(h *homeRunHost, f wire.Frame) {
	s.carry(h, f.From, func() {
		if !h.dead {
			h.core.Receive(s.now, f)
		}
	})
}

func (s *homeRun) connect(l *Leader, node int) {
	l.t.Self = wire.NodeAddr(0, node)
	s.leaders[node] = l
	l.t.Note = func(event.Name) {}
	l.t.Transmit = func(f wire.Frame) {
		if f.To.IsHost() {
			if h := s.host(f.To); h != nil {
				s.toHost(h, f)
			}
			return
		}
		if f.To.IsLeader() {
			if l == s.stage.leaders[0] {
				s.send(f)
			}
			return
		}
		switch m := f.Body.(type) {
		case *wire.Reply:
			s.after(tick, func() { s.got(m.Seq, m) })
		case *wire.Answer:
			if m.Seq != 0 {
				s.after(tick, func() { s.got(m.Seq, m) })
			}
		}
	}
}

func (s *homeRun) got(seq uint64, m wire.Message) {
	if w := s.waits[seq]; w != nil {
		delete(s.waits, seq)
		w(m)
	}
}

func (h *homeRunHost) Send(f wire.Frame) {
	s := h.s
	if save, ok := f.Body.(*wire.Save); ok {
		f.Body = save.CloneVT()
	}
	if reply, ok := f.Body.(*wire.Reply); ok {
		f.Body = reply.CloneVT()
	}
	s.carry(h, f.To, func() {
		if reply, ok := f.Body.(*wire.Reply); ok {
			s.got(reply.Seq, reply)
		} else if l := s.leaders[f.To.Index()]; l != nil {
			l.Receive(s.now, f)
		}
	})
}

func (h *homeRunHost) beat(gone bool) {
	for n := range 3 {
		beat := &wire.Heartbeat{AskedAt: int64(h.s.now), Gone: gone, Draining: h.drain}
		h.config.Introduce(beat)
		h.Send(wire.Frame{From: h.config.Addr, To: wire.NodeAddr(0, n), Body: beat})
	}
}

func (h *homeRunHost) Heartbeat() { h.beat(false) }
func (h *homeRunHost) Run(c *hosting.Call) {
	stored, _ := c.Get("count")
	count, _ := strconv.Atoi(string(stored))
	if echo, _ := c.Get("a"); len(echo) != 0 && string(echo[:8]) != fmt.Sprintf("%08d", count) {
		h.s.Errorf("seed %d: torn", h.s.seed)
	}
	if c.Request.Method == "add" {
		count++
		c.Put("count", []byte(strconv.Itoa(count)))
		size := 8
		if h.s.seed%4 == 0 {
			size = 70 << 10
		}
		v := make([]byte, size)
		copy(v, fmt.Sprintf("%08d", count))
		c.Put("a", v)
	}
	h.s.after(max(tick, h.pausedTill-h.s.now), func() {
		if !h.dead {
			h.core.Finish(h.s.now, c, []byte(strconv.Itoa(count)), nil)
		}
	})
}

func (s *homeRun) startHost() {
	s.nhosts++
	h := &homeRunHost{s: s, config: hosting.Config{
		Addr: wire.HostAddr(50 + s.nhosts), Lease: []time.Duration{wire.ShortestLease, 3 * time.Second, wire.ShortestLease}[s.IntN(3)], Wall: func() time.Time { return time.Unix(0, 0) },
		Kinds: []*hosting.Kind{{Name: kind[:len(kind)-1], Methods: []string{"add", "get"}, SleepAfter: []time.Duration{50 * tick, 400 * tick, time.Hour}[s.seed%3], CallTimeout: 5 * time.Second}},
	}}
	h.core = hosting.NewShard(&h.config, 0, h)
	s.hosts = append(s.hosts, h)
	n := 0
	var step func()
	step = func() {
		if h.dead {
			return
		}
		if s.now >= h.pausedTill {
			if n++; n%5 == 1 {
				h.Heartbeat()
			}
			h.core.Tick(s.now)
			if h.drain && h.core.Awake() == 0 {
				h.leave()
			}
		}
		s.after(100*tick, step)
	}
	s.after(tick*time.Duration(1+s.IntN(50)), step)
}

func (h *homeRunHost) leave() {
	h.core.Close(h.s.now)
	h.drain = true
	h.beat(true)
	h.dead = true
	h.s.startHost()
}

func (s *homeRun) ms(n int) time.Duration { return time.Duration(1+s.IntN(n)) * tick }
func (s *homeRun) leaderOf(node int) *Leader {
	if l := s.leaders[node]; l != nil {
		return l
	}
	if s.cutting {
		return nil
	}
	return s.stage.leaders[0]
}

// op makes one request, and repeats it as a gateway does.
func (s *homeRun) op() {
	key, node, method := kind+fmt.Sprint(s.IntN(3)), s.IntN(3), []string{"add", "get", "get", "add", "resched"}[s.IntN(5)]
	s.seq++
	id, floor, deadline, done, unanswered, attempt := s.seq, s.acked[key], s.now+9*time.Second, false, uint64(0), 0
	if method == "resched" {
		if l := s.leaderOf(node); l != nil && l.dir.Binding(key).Live() {
			b := l.dir.Binding(key)
			l.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, node), Body: &wire.Ask{Seq: id, Op: wire.Op_RESCHEDULE, Key: key, Id: b.Id, Version: b.Version, Token: id}})
		}
		return
	}
	var try func()
	send := func(route *wire.Answer) {
		h := s.host(wire.Addr(route.Host))
		s.seq++
		unanswered = route.Generation
		mine := attempt
		s.waits[s.seq] = func(m wire.Message) {
			r := m.(*wire.Reply)
			if done {
				return
			}
			if r.Error != nil {
				if mine == attempt {
					unanswered = 0
					attempt++
					delete(s.routes[node], key)
					s.after(s.ms(40), try)
				}
				return
			}
			done = true
			s.oks++
			n, _ := strconv.Atoi(string(r.Body))
			if n < floor || method == "add" && n == floor {
				s.Errorf("seed %d at %v: %s of %s gives %d after %d", s.seed, s.now, method, key, n, floor)
				s.stop = true
			}
			if k := fmt.Sprint(key, "#", n); method == "add" {
				if o := s.owner[k]; o != 0 && o != id {
					s.Errorf("seed %d at %v: two adds give %s", s.seed, s.now, k)
					s.stop = true
				}
				s.owner[k] = id
			}
			s.acked[key] = max(s.acked[key], n)
		}
		s.toHost(h, wire.Frame{From: wire.NodeAddr(0, node), Body: &wire.Request{Seq: s.seq, Op: wire.Op_CALL, Key: key, Id: route.Binding.Id,
			Generation: route.Generation, StateSent: route.Woke, Method: method, IdempotencyKey: fmt.Sprint(id), TimeoutMs: uint32(max(1, (deadline - s.now).Milliseconds())), TimeoutFrom: int64(s.now)}})
	}
	try = func() {
		if done || s.now > deadline {
			return
		}
		attempt++
		mine := attempt
		s.after(s.ms(1000), func() {
			if mine == attempt {
				delete(s.routes[node], key)
				try()
			}
		})
		if route := s.routes[node][key]; route != nil {
			send(route)
			return
		}
		l := s.leaderOf(node)
		if l == nil {
			return
		}
		s.seq++
		s.waits[s.seq] = func(m wire.Message) {
			if a := m.(*wire.Answer); a.Error == nil && a.Host != 0 && mine == attempt {
				s.routes[node][key] = a
				send(a)
			}
		}
		l.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, node), Body: &wire.Ask{Seq: s.seq, Op: wire.Op_CALL, Key: key, Create: true, UnansweredBy: unanswered, Unreachable: unanswered}})
	}
	try()
}

func (s *homeRun) live() (all []*homeRunHost) {
	for _, h := range s.hosts {
		if !h.dead {
			all = append(all, h)
		}
	}
	return all
}

func (s *homeRun) fault() {
	live := s.live()
	h := live[s.IntN(len(live))]
	switch s.IntN(9) {
	case 0, 1, 2:
		l := s.link(h.config.Addr, wire.NodeAddr(0, s.IntN(3)))
		l.until, l.drop = s.now+s.ms(3500), s.IntN(2) == 0
	case 3:
		if s.now >= h.pausedTill {
			h.pausedTill = s.now + s.ms(3500)
		}
	case 4:
		if s.now >= h.pausedTill && !h.drain {
			h.drain = true
			h.Heartbeat()
			h.core.Drain(s.now, time.Second)
			s.after(s.ms(1500), func() {
				if !h.dead && s.now >= h.pausedTill {
					h.leave()
				}
			})
		}
	case 5:
		if s.IntN(3) == 0 {
			h.dead = true
			s.startHost()
		}
	default:
		s.depose()
	}
}

// depose cuts the leader off from its followers. Its successor has some of the batches that it has proposed since.
func (s *homeRun) depose() {
	old := s.stage.leaders[0]
	node := old.t.Self.Index()
	next := (node + 1 + s.IntN(2)) % 3
	if s.cutting || s.leaders[next] != nil {
		return
	}
	s.cutting = true
	var held []kv.Batch
	old.t.Propose = func(b kv.Batch) { held = append(held, b) }
	wait := 60*tick + s.ms(500)
	until := s.now + wait + s.ms(2500)
	s.after(wait, func() {
		disk := s.diskOf(0)
		for _, b := range held[:s.IntN(len(held)+1)] {
			_ = b.Each(disk.write)
		}
		s.electOn(0, disk)
		s.connect(s.stage.leaders[0], next)
		for _, h := range s.live() { // the first leases went out before the links were attached
			if st := s.stage.leaders[0]; s.IntN(2) == 0 {
				s.toHost(h, st.t.Frame(h.config.Addr, &wire.Lease{Term: st.t.Number()}))
			}
		}
		s.cutting = false
		var settle func()
		settle = func() {
			if s.now > until {
				s.leaders[node] = nil
				return
			}
			old.Settle(s.now)
			s.after(tick, settle)
		}
		settle()
	})
}

func TestCountsHoldWhileHostsLoseSingleNodes(t *testing.T) {
	t.Parallel()
	var oks atomic.Int64
	t.Cleanup(func() { t.Log("answers:", oks.Load()) })
	for seed := range 400 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &homeRun{backupStage: &backupStage{stage: newStage(t, 3), T: t}, Rand: rand.New(rand.NewPCG(uint64(seed), 1)), seed: seed,
				links: map[[2]wire.Addr]*homeLink{}, waits: map[uint64]func(wire.Message){}, acked: map[string]int{}, owner: map[string]uint64{}}
			for i := range s.routes {
				s.routes[i] = map[string]*wire.Answer{}
			}
			for _, h := range s.stage.hosts {
				if h.dc == 0 {
					s.say(h, &wire.Heartbeat{Gone: true})
					h.frozen = true
				}
			}
			s.commitDelay = []time.Duration{0, 5 * tick, 30 * tick}[s.IntN(3)]
			s.connect(s.stage.leaders[0], 1)
			for range 2 + s.IntN(2) {
				s.startHost()
			}
			s.run(time.Second)
			gap := 100 + s.IntN(700)
			for end, nextFault := s.now+25*time.Second, s.now; s.now < end && !s.stop; {
				s.op()
				if s.now >= nextFault {
					s.fault()
					nextFault = s.now + s.ms(gap)
				}
				s.run(s.ms(60))
				s.transcript.lines = nil
			}
			oks.Add(int64(s.oks))
		})
	}
}
