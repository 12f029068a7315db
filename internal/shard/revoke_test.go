package shard

import (
	"fmt"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
	"berth.dev/berth/internal/wire"
)

const called, uncalled = kind + "called", kind + "uncalled"

// silenceStage has two hosts with short leases in a. The first runs both actors, and has just sent a heartbeat.
type silenceStage struct {
	*poisonStage
	other *host
}

func newSilenceStage(t *testing.T) *silenceStage {
	s := &silenceStage{poisonStage: newPoisonStage(t)}
	s.other = s.hosts[wire.HostAddr(1)]
	s.host.lease, s.other.lease = wire.ShortestLease, wire.ShortestLease
	s.deploy(s.host, 0) // a session keeps the lease that it began with
	s.run(time.Second)
	s.route(called, 0)
	s.route(uncalled, 0)
	s.other.frozen = false
	s.run(time.Second)
	s.awaitHeartbeat()
	return s
}

func (s *silenceStage) awaitHeartbeat() {
	const every = 500 * time.Millisecond
	s.run(every - s.now%every + 5*tick)
}

// callUntilMoved asks as a gateway does that has lost its connection to the first host.
func (s *silenceStage) callUntilMoved(key string) {
	s.Helper()
	for range 500 {
		answer := s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: key, Unreachable: 1}).(*wire.Answer)
		if wire.Addr(answer.Host) == s.other.addr {
			if s.now < s.host.leasedUntil {
				s.Fatalf("broken lease: %s moved %v before its host's lease ended", key, s.host.leasedUntil-s.now)
			}
			return
		}
		s.run(10 * tick)
	}
	s.Fatalf("%s never moved", key)
}

func (s *silenceStage) wantOn(key string, h *host, generation uint64) {
	s.Helper()
	answer := s.route(key, 0)
	if wire.Addr(answer.Host) != h.addr || answer.Generation != generation {
		s.Fatalf("wrong place: %s gets {%v}, and not generation %d on %v", key, answer, generation, uint64(h.addr))
	}
}

func (s *silenceStage) elect() {
	s.leadOn(s.T, 0, s.leaders[0].t.Reader.(memory), false)
	s.leaders[0].t.Elected++
}

func TestASilentHostLosesOnlyTheActorsThatAreCalled(t *testing.T) {
	s := newSilenceStage(t)
	session, began := s.host.session, s.now
	s.host.frozen = true
	s.callUntilMoved(called)
	if took := s.now - began; took > 1400*time.Millisecond {
		t.Fatalf("the actor moved after %v", took)
	}
	s.host.frozen = false
	s.awaitHeartbeat()
	s.run(10 * tick)
	if s.host.session != session || s.host.leasedUntil <= s.now {
		t.Fatal("the host did not get its session back")
	}
	s.elect()
	s.run(time.Second)
	s.wantOn(uncalled, s.host, 1)
	s.wantOn(called, s.other, 2)
}

func TestAPauseShorterThanTheLeaseCostsNoActor(t *testing.T) {
	s := newSilenceStage(t)
	s.run(490 * time.Millisecond) // just before its next heartbeat
	s.host.frozen = true
	s.run(wire.HostTimeout)
	s.route(called, 1)
	s.run(100 * time.Millisecond)
	s.wantOn(called, s.host, 1) // although its lease has run out
	s.run(150 * time.Millisecond)
	s.wantOn(called, s.other, 2)
}

func TestAHostGetsNoLeaseUntilItHasStoppedWhatWasRevoked(t *testing.T) {
	s := newSilenceStage(t)
	session := s.host.session
	s.host.frozen = true
	s.callUntilMoved(called)
	s.host.frozen, s.host.deaf = false, true
	s.run(2 * time.Second)
	if s.host.leasedUntil > s.now {
		t.Fatal("broken lease: a host that may still run a revoked generation has a lease")
	}
	// The next leader does not know what was revoked, so it must take all.
	s.elect()
	s.run(time.Second)
	if s.host.session == session {
		t.Fatal("broken lease: a host that may still run a revoked generation has its old session")
	}
}

func TestAnActorStaysOnASilentHostIfItHasNoOther(t *testing.T) {
	s := newSilenceStage(t)
	s.host.frozen, s.other.frozen = true, true
	s.run(wire.HostTimeout)
	s.route(called, 1)
	s.run(time.Second)
	s.wantOn(called, s.host, 1)
}

func TestAnActorOnTrialIsNotRevoked(t *testing.T) {
	s := newSilenceStage(t)
	s.host.frozen = true
	s.route(called, 1)
	s.callUntilMoved(called)
	s.host, s.other = s.other, s.host
	s.other.frozen = false
	s.awaitHeartbeat()
	s.try(s.host.woken, "add")
	s.host.frozen = true
	s.route(called, 2)
	s.run(2 * time.Second)
	s.wantOn(called, s.host, 2)
	s.run(1500 * time.Millisecond)
	s.wantCode(called, wire.CodeUnavailable)
}

func TestLeasesAreRenewedWhileCommitsAreSlow(t *testing.T) {
	s := newSilenceStage(t)
	s.commitDelay = 800 * time.Millisecond
	s.run(3 * time.Second)
	for range 300 {
		s.run(10 * tick)
		if s.host.leasedUntil <= s.now {
			t.Fatal("a lease ran out")
		}
	}

	// That leader could go on granting leases for the whole of the long horizon, so the next must wait for as long.
	s.commitDelay = 0
	s.run(time.Second)
	s.elect()
	s.host.frozen, s.host.leasedUntil = true, s.now+lead.LongestLease
	s.callUntilMoved(called)
}

func TestANewLeaderWaitsOnlyForTheShortHorizon(t *testing.T) {
	s := newSilenceStage(t)
	s.commitDelay = 800 * time.Millisecond
	s.run(3 * time.Second)
	s.commitDelay = 0
	s.run(7 * time.Second)
	s.elect()
	began := s.now
	s.host.frozen, s.host.leasedUntil = true, s.now+wire.ShortestLease+100*time.Millisecond
	s.callUntilMoved(called)
	if took := s.now - began; took > 1450*time.Millisecond {
		t.Fatalf("the actor moved after %v", took)
	}
}

func TestAnEarlierLeadersReservationIsRevokedToo(t *testing.T) {
	s := newSilenceStage(t)
	s.other.frozen = true
	s.run(1300 * time.Millisecond) // so that only the first host is fit
	const key = kind + "reserved"
	s.ask(0, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: key, Create: true})
	s.other.frozen = false
	s.elect()
	s.host.frozen = true
	s.run(1300 * time.Millisecond)
	if s.route(key, 0).Error == nil {
		t.Fatal("the actor was not reserved on the frozen host")
	}
	s.run(wire.ShortestLease)
	s.wantOn(key, s.other, 2)
}

func (s *silenceStage) wantLeasedFor(length time.Duration) {
	s.Helper()
	for range length / (10 * tick) {
		s.run(10 * tick)
		if s.host.leasedUntil <= s.now {
			s.Fatal("a lease ran out")
		}
	}
}

// pause stops the first host's heartbeats for a little longer than its lease.
func (s *silenceStage) pause() {
	s.host.frozen = true
	s.run(1100 * time.Millisecond)
	s.host.frozen = false
	s.awaitHeartbeat()
}

func TestLeasesAreRenewedWhileHeartbeatsQueue(t *testing.T) {
	s := newSilenceStage(t)
	for s.host.queued < 1300*time.Millisecond {
		s.host.queued += 100 * time.Millisecond
		s.run(time.Second)
	}
	s.wantLeasedFor(3 * time.Second)
}

func TestAHostWithALongRoundTripGetsTheLongestLease(t *testing.T) {
	s := newSilenceStage(t)
	s.host.roundTrip = time.Second
	s.run(time.Second)
	if left := s.host.leasedUntil - s.now; left < 2*time.Second {
		t.Fatalf("its lease has only %v left", left)
	}
}

func TestAHostThatPausesAgainAndAgainLosesActorsOnlyOnce(t *testing.T) {
	s := newSilenceStage(t)
	s.host.frozen = true
	s.callUntilMoved(called)
	for range 5 {
		s.host.frozen = false
		s.run(time.Second)
		s.awaitHeartbeat()
		s.host.frozen = true
		s.run(wire.HostTimeout)
		s.route(uncalled, 1)
		s.run(time.Second)
		s.wantOn(uncalled, s.host, 1)
	}

	// Once it has been prompt for long enough, it is quickly replaced again.
	s.host.frozen = false
	s.run(15 * time.Second)
	s.awaitHeartbeat()
	began := s.now
	s.host.frozen = true
	s.callUntilMoved(uncalled)
	if took := s.now - began; took > 1400*time.Millisecond {
		t.Fatalf("the actor moved after %v", took)
	}
}

// The leader changes, or does not, at each point of the time for which a host is late and of the return to the short horizon.
func TestALateHostsLeaseIsOutlasted(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 16*time.Second; after += time.Second {
		for _, elect := range []bool{false, true} {
			s := newSilenceStage(t)
			s.pause()
			s.run(after)
			s.host.frozen = true
			if elect {
				s.elect()
			}
			s.callUntilMoved(called)
		}
	}
}

func TestTooManyRevocationsQuarantineNobody(t *testing.T) {
	t.Parallel()
	s := newSilenceStage(t)
	s.host.frozen = true
	s.route(called, 1)
	s.callUntilMoved(called)
	s.host, s.other = s.other, s.host
	keys := make([]string, 1100)
	for i := range keys { // only one host is alive
		keys[i] = fmt.Sprint(kind, i)
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 2, Op: wire.Op_CALL, Key: keys[i], Create: true}})
	}
	s.run(time.Second)
	s.other.frozen = false
	s.run(time.Second)
	s.awaitHeartbeat()
	suspect := s.route(called, 0)
	s.try(&wire.State{Key: called, Id: suspect.Binding.Id, Generation: suspect.Generation}, "add")
	s.host.frozen = true
	s.route(called, 2)
	s.run(1300 * time.Millisecond)
	for _, key := range keys {
		s.send(wire.Frame{From: wire.NodeAddr(0, gatewayNode), To: wire.LeaderAddr(0), Body: &wire.Ask{Seq: 2, Op: wire.Op_CALL, Key: key}})
	}
	s.run(100 * tick)
	s.wantOn(keys[0], s.other, 2)
	s.wantOn(called, s.host, 2)
}

func TestALateHostGetsNoLongLeaseUntilTheLongHorizonIsSaved(t *testing.T) {
	s := newSilenceStage(t)
	s.host.frozen = true
	s.run(1400 * time.Millisecond)
	s.host.frozen, s.commitDelay = false, time.Hour // the leader is about to be replaced, and commits no more
	s.awaitHeartbeat()
	s.host.frozen, s.commitDelay, s.lastCommit[0] = true, 0, 0
	s.elect()
	s.callUntilMoved(called)
}
