package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// idleStage has two hosts in a. The second is full. The first has a short lease, and has been idle for longer than a session lasts.
type idleStage struct {
	*stage
	host *host
}

func newIdleStage(t *testing.T) *idleStage {
	s := &idleStage{stage: newStage(t, 3)}
	s.host = s.hosts[wire.HostAddr(0)]
	s.hosts[wire.HostAddr(1)].full = true
	s.host.lease = wire.ShortestLease
	s.deploy(s.host, 0)
	s.run(time.Second)
	s.createAsleep(1)
	s.host.idles = true
	session := s.host.session
	if s.run(3 * lead.LongestLease); s.host.session != session {
		t.Fatal("an idle host was declared dead")
	}
	if s.now < s.host.leasedUntil {
		t.Fatal("an idle host is still given leases")
	}
	return s
}

func (s *idleStage) wakeActor() (wire.Addr, *wire.Error) {
	route, err := s.leaders[0].home.Wake(s.leaders[0].dir.Binding(kind+"0"), 0)
	return route.Host, err
}

func TestAnIdleHostGetsALeaseWithItsFirstActor(t *testing.T) {
	s := newIdleStage(t)
	session := s.host.session
	if _, err := s.wakeActor(); err != nil {
		t.Fatalf("an idle host was taken for dead: %v", err)
	}
	for s.host.woken == nil {
		s.run(tick)
	}
	for range 3000 {
		if s.now >= s.host.leasedUntil || s.host.session != session {
			t.Fatal("the host has an actor, and no lease")
		}
		s.run(tick)
	}
}

func TestAnIdleHostThatDiesGetsNoActor(t *testing.T) {
	s := newIdleStage(t)
	session := s.host.session
	s.host.frozen = true
	s.run(1300 * time.Millisecond)
	if host, err := s.wakeActor(); err == nil {
		t.Fatalf("an actor went to %v, which has missed two heartbeats", uint64(host))
	}
	s.run(lead.LongestLease)
	s.host.frozen = false
	s.run(time.Second)
	if s.host.session == session {
		t.Fatal("the host was never declared dead, or got no new session")
	}
}

func TestAnIdleHostThatIsFullOrDrainingGetsNoActor(t *testing.T) {
	for _, change := range []func(*host){func(h *host) { h.full = true }, func(h *host) { h.draining = true }} {
		s := newIdleStage(t)
		change(s.host)
		s.run(600 * time.Millisecond)
		if _, err := s.wakeActor(); err == nil {
			t.Errorf("an actor went to a host that is full: %v, and draining: %v", s.host.full, s.host.draining)
		}
	}
}

// The leader has read its clock, and is then held up for so long that it may have a successor.
func TestALeaderThatIsHeldUpGrantsNothingForALaterHeartbeat(t *testing.T) {
	s := newIdleStage(t)
	later := s.now + 2*lead.LongestLease
	beat := &wire.Heartbeat{AskedAt: int64(later)}
	beat.MarkIdle(0)
	s.leaders[0].t.IdleHosts.Hold(s.host.addr, lead.Heard{Heartbeat: beat, At: later})
	if _, err := s.wakeActor(); err != nil {
		t.Fatal(err)
	}
	s.run(10 * tick)
	if s.host.leasedUntil > later {
		t.Fatalf("broken lease: it ends %v after the leader's last commit", s.host.leasedUntil-s.now)
	}
}

func TestAnIdleSessionForgetsThatItsHostWasTooBusy(t *testing.T) {
	s := newIdleStage(t)
	other := s.hosts[wire.HostAddr(1)]
	s.host.idles, s.host.concurrency = false, &wire.Concurrency{Mean: 10}
	other.full, other.concurrency = false, new(wire.Concurrency)
	if s.run(10 * time.Second); s.host.spread == nil {
		t.Fatal("a busy host was not asked to spread")
	}
	s.host.idles = true
	s.run(time.Second)
	s.host.concurrency, other.full = new(wire.Concurrency), true
	s.run(time.Minute)
	if _, err := s.wakeActor(); err != nil {
		t.Fatal(err)
	}
	if s.run(10 * tick); s.host.spread != nil {
		t.Fatal("its next lease asks it to spread a load that it had a minute ago")
	}
}
