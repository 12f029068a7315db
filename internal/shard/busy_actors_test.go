package shard

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	hosting "berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// fleetStage has one datacenter, whose hosts run the real package host, and callers who find them as a gateway does.
type fleetStage struct {
	*stage
	*testing.T
	random  *rand.Rand
	workers map[wire.Addr]*worker
	routes  map[string]wire.Addr // where each key was last answered
	calls   map[uint64]func(*wire.Reply)
	seq     uint64
	moves   map[string]int
	failed  int
}

// worker is a host whose handlers each need one of its cores.
type worker struct {
	s       *fleetStage
	config  hosting.Config
	core    *hosting.Shard
	freeAt  []time.Duration // by core
	worked  time.Duration
	earlier bool // it is of a release that measures nothing
	// Its machine runs only from thawsAt on. With a freeze, it is frozen for that long on average, and for half of the time.
	freeze, thawsAt time.Duration
	calls           int
}

func newFleetStage(t *testing.T) *fleetStage {
	t.Parallel()
	s := &fleetStage{
		stage: newStageOf(t, "a", 3), T: t, random: rand.New(rand.NewPCG(1, 2)),
		workers: map[wire.Addr]*worker{}, routes: map[string]wire.Addr{}, calls: map[uint64]func(*wire.Reply){}, moves: map[string]int{},
	}
	for _, h := range s.hosts {
		s.say(h, &wire.Heartbeat{Gone: true})
		h.frozen = true
	}
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if w := s.workers[f.To]; w != nil {
			s.after(tick, func() { w.core.Receive(s.now, f) })
		} else {
			s.send(f)
		}
	}
	return s
}

func (s *fleetStage) addHosts(count, cores int) (added []*worker) {
	for range count {
		w := &worker{s: s, freeAt: make([]time.Duration, cores)}
		w.config = hosting.Config{
			Addr: wire.HostAddr(uint64(100 + len(s.workers))), Lease: wire.ShortestLease, Wall: func() time.Time { return time.Time{} },
			Kinds: []*hosting.Kind{
				{Name: kind[:len(kind)-1], Methods: []string{"add"}, SleepAfter: time.Hour, CallTimeout: wire.MaxTimeout},
				{Name: "default/uncopied", Methods: []string{"add"}, Replicated: true}, // it cannot wake here, which must not keep the other in place
			},
		}
		w.core = hosting.NewShard(&w.config, 0, w)
		s.workers[w.config.Addr], added = w, append(added, w)
		s.after(time.Duration(s.random.IntN(500)+1)*tick, func() { s.homeEvery(hosting.HeartbeatEvery, w.Heartbeat) })
		s.homeEvery(hosting.TickEvery, w.tick)
	}
	s.run(2 * time.Second)
	return added
}

func (w *worker) tick() {
	s := w.s
	if w.freeze > 0 && s.now >= w.thawsAt && s.random.IntN(2) == 0 {
		w.thawsAt = s.now + time.Duration(s.random.ExpFloat64()*float64(w.freeze)).Round(tick)
	}
	w.config.Load.Ticked(max(w.thawsAt, slices.Min(w.freeAt), s.now) - s.now + time.Duration(s.random.ExpFloat64()*float64(tick)))
	w.core.Tick(s.now)
}

func (w *worker) Heartbeat() {
	beat := &wire.Heartbeat{AskedAt: int64(w.s.now)}
	w.config.Introduce(beat)
	if w.core.Report(w.s.now, beat); !w.earlier {
		w.config.Load.Report(beat)
	}
	w.Send(wire.Frame{From: w.config.Addr, Body: beat})
}

func (w *worker) Send(f wire.Frame) {
	if m, ok := f.Body.(*wire.Reply); ok {
		m = m.CloneVT()
		w.s.after(tick, func() { w.s.calls[m.Seq](m); delete(w.s.calls, m.Seq) })
		return
	}
	f.To = wire.LeaderAddr(0)
	w.s.deliver(f, tick)
}

func (w *worker) Run(c *hosting.Call) {
	takes, _ := time.ParseDuration(string(c.Request.Body))
	core := slices.Index(w.freeAt, slices.Min(w.freeAt))
	w.freeAt[core], w.worked, w.calls = max(w.freeAt[core], w.thawsAt, w.s.now)+takes, w.worked+takes, w.calls+1
	w.s.after(max(tick, w.freeAt[core]-w.s.now), func() {
		c.Started = w.s.now - takes
		w.core.Finish(w.s.now, c, nil, nil)
	})
}

// load calls the keys from first up to end at random, at a rate for all together, until it is stopped.
func (s *fleetStage) load(first, end int, rate float64, takes time.Duration) (stop func()) {
	stopped := false
	s.homeEvery(tick, func() {
		if !stopped && s.random.Float64() < rate*tick.Seconds() {
			s.call(kind+strconv.Itoa(first+s.random.IntN(end-first)), takes)
		}
	})
	return func() { stopped = true }
}

func (s *fleetStage) call(key string, takes time.Duration) {
	l := s.leaders[0]
	b := l.dir.Binding(key)
	l.t.Now = s.now
	route, err := l.home.Wake(b, 0)
	if err != nil {
		s.Fatal(err)
	}
	s.seq++
	s.calls[s.seq] = func(m *wire.Reply) {
		switch was := s.routes[key]; {
		case m.Error.GetCode() == wire.CodeStaleRoute:
			s.after(5*tick, func() { s.call(key, takes) })
		case m.Error != nil:
			s.failed++
		case was != route.Host:
			if s.routes[key] = route.Host; was != 0 {
				s.moves[key]++
			}
		}
	}
	request := &wire.Request{Seq: s.seq, Op: wire.Op_CALL, Key: key, Id: b.Id, Generation: route.Generation, Method: "add", Body: []byte(takes.String())}
	l.t.Once(lead.Placements, key, func() {
		s.after(tick, func() {
			s.workers[route.Host].core.Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: request})
		})
	})
}

// wantEven measures the hosts' work for a while.
func (s *fleetStage) wantEven() {
	s.Helper()
	for _, w := range s.workers {
		w.worked = 0
	}
	s.run(30 * time.Second)
	var all time.Duration
	for _, w := range s.workers {
		all += w.worked
	}
	for _, addr := range slices.Sorted(maps.Keys(s.workers)) {
		part := float64(s.workers[addr].worked) * float64(len(s.workers)) / float64(all)
		if s.Logf("%.2f", part); part < 0.75 || part > 1.25 {
			s.Errorf("uneven: a host has %.2f times the mean load", part)
		}
	}
}

// wantSettled requires that no actor has moved twice, and that no call fails from now on.
func (s *fleetStage) wantSettled() {
	s.Helper()
	s.failed = 0
	s.run(3 * time.Minute)
	if s.Logf("%d moved", len(s.moves)); s.failed > 0 {
		s.Errorf("%d calls failed", s.failed)
	}
	for key, moves := range s.moves {
		if moves > 1 {
			s.Errorf("back and forth: %s moved %d times", key, moves)
		}
	}
}

func TestBusyActorsSpreadToNewHosts(t *testing.T) {
	for name, c := range map[string]struct {
		hosts, added, actors int
		rate                 float64
		takes                time.Duration
	}{
		"four join two that are overloaded": {2, 4, 300, 260, 20 * tick},
		"one joins nine":                    {9, 1, 1000, 900, 10 * tick},
		"a few large actors":                {1, 2, 6, 90, 20 * tick},
		"many that are seldom called":       {1, 1, 5000, 800, 2 * tick},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStage(t)
			s.addHosts(c.hosts, 2)
			s.createAsleep(c.actors)
			s.load(0, c.actors, c.rate, c.takes)
			s.run(20 * time.Second)
			s.addHosts(c.added, 2)
			s.run(58 * time.Second)
			s.wantEven()
			s.wantSettled()
		})
	}
}

func TestAnActorThatFillsItsHostLosesItsNeighbours(t *testing.T) {
	s := newFleetStage(t)
	s.addHosts(3, 1)
	s.createAsleep(400)
	s.load(1, 200, 50, tick)
	s.run(20 * time.Second)
	s.load(0, 1, 45, 20*tick)
	s.run(50 * time.Second)
	s.load(200, 400, 50, tick)
	s.run(10 * time.Second)
	for key, host := range s.routes {
		if key != kind+"0" && host == s.routes[kind+"0"] {
			t.Errorf("%s shares the host that one actor fills", key)
		}
	}
	if s.wantSettled(); s.moves[kind+"0"] > 0 {
		t.Error("back and forth: the actor that would fill any host has moved")
	}
}

func TestNothingMovesWithoutALastingGain(t *testing.T) {
	for name, story := range map[string]func(s *fleetStage){
		"an even load": func(s *fleetStage) {
			s.addHosts(4, 4)
			s.createAsleep(2000)
			s.load(0, 2000, 40, 100*tick)
		},
		"a light load": func(s *fleetStage) {
			s.addHosts(1, 2)
			s.createAsleep(100)
			s.load(0, 100, 200, tick)
			s.run(10 * time.Second)
			s.addHosts(1, 2)
		},
		"three equal actors on two hosts": func(s *fleetStage) {
			s.addHosts(1, 4)
			s.createAsleep(3)
			s.load(0, 3, 15, 100*tick)
			s.run(5 * time.Second)
			s.addHosts(1, 4)
			s.run(time.Minute)
			clear(s.moves)
		},
		"a burst": func(s *fleetStage) {
			s.addHosts(1, 2)
			s.createAsleep(50)
			s.load(0, 50, 50, tick)
			s.run(10 * time.Second)
			s.addHosts(1, 2)
			s.after(1500*tick, s.load(0, 50, 150, 10*tick))
		},
		"a host that measures nothing": func(s *fleetStage) {
			s.addHosts(1, 2)
			s.createAsleep(50)
			s.load(0, 50, 150, 10*tick)
			s.run(10 * time.Second)
			s.addHosts(1, 2)[0].earlier = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStage(t)
			story(s)
			if s.run(5 * time.Minute); len(s.moves) > 0 {
				t.Errorf("needless: %d actors moved", len(s.moves))
			}
		})
	}
}
