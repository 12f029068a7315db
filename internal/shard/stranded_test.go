package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

// hostlessFor is the time in the guarantees.
const hostlessFor = 30 * time.Second

func (s *failoverStage) freezeHosts(where func(wire.DC) bool) {
	for _, h := range s.hosts {
		h.frozen = where(h.dc)
	}
}

func onlyA(dc wire.DC) bool { return dc == dcA }

// keepCalling makes an attempt at a call every second, and requires that the actor stays in A.
func (s *failoverStage) keepCalling(d time.Duration, why string) {
	s.Helper()
	for end := s.now + d; s.now < end; s.run(time.Second) {
		s.callFrom(dcA, savedKey)
	}
	if s.latest().Home != dcA {
		s.Fatalf("needless move: the actor has left %s", why)
	}
}

func TestAnActorFailsOverIfOnlyItsHomesHostsDie(t *testing.T) {
	s := newFailoverStage(t)
	s.run(hostlessFor)
	s.freezeHosts(onlyA)
	s.keepCalling(hostlessFor, "while its hosts may only have been restarting")
	s.wantServedWithin(6 * time.Second)
	s.wantRunning("one")
}

func TestANewLeaderGivesHostsTheWholeTimeToReturn(t *testing.T) {
	s := newFailoverStage(t)
	s.freezeHosts(onlyA)
	s.run(hostlessFor / 2)
	s.changeLeader(dcA)
	s.keepCalling(hostlessFor-time.Second, "just after an election")
	s.wantServedWithin(6 * time.Second)
}

func TestAnAlarmTakesItsActorFromAHomeWithNoHost(t *testing.T) {
	s := newFailoverStage(t)
	s.create(kind+"due", []*wire.Entry{{Key: []byte(wire.DueKey), Value: []byte(lead.Number(s.wall() + 10_000))}})
	rung := false
	s.onRing = func(h *host, _ *wire.Ring) { rung = rung || h.dc != dcA }
	s.freezeHosts(onlyA)
	if s.run(hostlessFor + 15*time.Second); !rung {
		t.Error("late alarm: it waits for a host that is dead")
	}
	if s.latest().Home != dcA {
		t.Error("needless move: an actor that nobody needs has left")
	}
}

func TestAnActorWithNoHostAnywhereStaysUntilThereIsOne(t *testing.T) {
	s := newFailoverStage(t)
	s.freezeHosts(func(wire.DC) bool { return true })
	s.keepCalling(hostlessFor+10*time.Second, "for a datacenter that has no host either")
	s.freezeHosts(func(dc wire.DC) bool { return dc != dcD })
	s.wantServedWithin(6 * time.Second)
	if h := s.wantRunning("one"); h.dc != dcD {
		t.Errorf("it runs in %c", fiveNames[h.dc])
	}
}

func TestAnOrdinaryActorWaitsForItsHomesHosts(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.run(prologue)
	s.create(savedKey)
	s.freezeHosts(onlyA)
	s.keepCalling(hostlessFor+10*time.Second, "though its kind does not fail over")
}
