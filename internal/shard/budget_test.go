package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// sentToHosts has a's leader drop what it sends to hosts, and counts the frames and their bytes.
func (s *stage) sentToHosts(counts func(wire.Frame) bool) (frames, bytes *int) {
	frames, bytes = new(int), new(int)
	s.leaders[0].t.Transmit = func(f wire.Frame) {
		if !f.To.IsHost() || !counts(f) {
			s.send(f)
			return
		}
		*frames, *bytes = *frames+1, *bytes+f.Body.SizeVT()
	}
	return frames, bytes
}

func TestANamespaceCannotStartSessionsWithoutEnd(t *testing.T) {
	s := newStage(t, 3)
	evil, methods := &host{addr: wire.HostAddr(100)}, []string(nil)
	for i := range 2000 {
		methods = append(methods, fmt.Sprintf("evil/flap/%016d", i))
	}
	leases, _ := s.sentToHosts(func(f wire.Frame) bool { return f.To == evil.addr })
	for range 200 {
		s.say(evil, &wire.Heartbeat{Methods: methods})
		s.say(evil, &wire.Heartbeat{Gone: true})
		s.run(5 * tick)
	}
	if *leases > 20 {
		t.Errorf("%d sessions were started in a second", *leases)
	}

	var honest []*host
	for i := range 1000 {
		h := &host{addr: wire.HostAddr(uint64(200 + i))}
		s.hosts[h.addr], honest = h, append(honest, h)
		s.say(h, &wire.Heartbeat{Methods: []string{kind + "add"}})
	}
	s.run(100 * time.Millisecond)
	for _, h := range honest {
		if h.session == 0 {
			t.Fatal("another namespace's host got no session")
		}
	}
}

func TestSmallFramesCannotHaveALeaderReadWithoutEnd(t *testing.T) {
	for name, frame := range map[string]func(*bigLoad) wire.Message{
		"the first page": func(l *bigLoad) wire.Message {
			return &wire.Load{Session: l.host.session, Key: loadKey, Id: l.first.Id, Generation: 1}
		},
		"a later page": func(l *bigLoad) wire.Message {
			return &wire.Load{Session: l.host.session, Key: loadKey, Id: l.first.Id, Generation: 1, From: []byte("0")}
		},
		"a receipt": func(l *bigLoad) wire.Message {
			return &wire.Recall{Key: loadKey, Id: l.first.Id, Generation: 1, EntryKey: fmt.Append([]byte{wire.UserPrefix}, 0)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newBigLoad(t)
			_, bytes := l.sentToHosts(func(f wire.Frame) bool { _, lease := f.Body.(*wire.Lease); return !lease })
			for range 250 {
				l.say(l.host, frame(l))
				l.run(tick)
			}
			if *bytes == 0 || *bytes > 16<<20 {
				t.Errorf("%d bytes were sent in a quarter of a second", *bytes)
			}
		})
	}
}

func TestAHostCannotHaveALeaderLookUpKeysWithoutEnd(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3)
	evictions, _ := s.sentToHosts(func(f wire.Frame) bool { _, order := f.Body.(*wire.Order); return order })
	for i := range 20_000 {
		s.say(s.hostNamed(t, "a1"), &wire.Stopped{Key: fmt.Sprint(kind, i)})
	}
	if s.run(100 * time.Millisecond); *evictions == 0 || *evictions > 10_000 {
		t.Errorf("%d keys were looked up", *evictions)
	}
}

// At the first of these cluster versions each session stores its own methods, and so costs far more.
var sessionVersions = []uint32{wire.Version1, wire.Version2}

func TestAWholeFleetGetsSessionsAtOnceAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, version := range sessionVersions {
		s := newStageOfFive(t)
		s.cutPower(dcA)
		s.run(leasesLapse)
		s.leaders[dcA].t.Version = func() uint32 { return version }
		s.startFleet(t, 200, 3000)
	}
}

func TestAFleetThatRestartsGetsSessionsAtOnce(t *testing.T) {
	t.Parallel()
	for _, version := range sessionVersions {
		s := newStage(t, 3)
		s.leaders[dcA].t.Version = func() uint32 { return version }
		for restart := range uint64(3) {
			s.run(6 * time.Second)
			s.startFleet(t, 200+600*restart, 600)
		}
	}
}

// startFleet starts five hosts in each tick, with 100 methods each.
func (s *stage) startFleet(t *testing.T, first, hosts uint64) {
	t.Helper()
	var methods []string
	for i := range 100 {
		methods = append(methods, fmt.Sprintf("default/whiteboard/method%d", i))
	}
	before := s.leaders[dcA].t.Progress.Sessions
	for i := range hosts {
		s.say(&host{addr: wire.HostAddr(first + i)}, &wire.Heartbeat{Methods: methods})
		if i%5 == 0 {
			s.run(tick)
		}
	}
	s.run(10 * tick)
	if got := uint64(s.leaders[dcA].t.Progress.Sessions - before); got < hosts {
		t.Fatalf("only %d of %d hosts got a session", got, hosts)
	}
}

// A host asks for the first page if a call overtakes it. That can overdraw the budget for reads, which no wake may need.
func TestWakingManyActorsNeedsNoBudget(t *testing.T) {
	const actors = 300
	s := newBigLoad(t)
	l, woken, dropped := s.leaders[0], map[string]bool{loadKey: true}, 0
	l.t.Refused = func(string) { dropped++ }
	l.t.Transmit = func(f wire.Frame) {
		m, ok := f.Body.(*wire.State)
		switch {
		case !ok:
			s.send(f)
		case !woken[m.Key]:
			woken[m.Key] = true
			s.say(s.hosts[f.To], &wire.Load{Session: m.Session, Key: m.Key, Id: m.Id, Generation: m.Generation})
		}
	}
	for i := range actors {
		s.say(s.host, &wire.Load{Session: s.host.session, Key: loadKey, Id: s.first.Id, Generation: 1})
		ask := &wire.Ask{Seq: uint64(i + 1), Op: wire.Op_CALL, Key: fmt.Sprint(kind, i), Create: true}
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: ask})
		if i%100 == 0 {
			s.run(tick)
		}
	}
	s.run(200 * time.Millisecond)
	if len(woken)-1 != actors || dropped < actors/2 {
		t.Errorf("%d of %d actors got their state, and %d frames were over the budget", len(woken)-1, actors, dropped)
	}
}
