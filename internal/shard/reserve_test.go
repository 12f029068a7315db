package shard

import (
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/lead"
	"berth.dev/berth/internal/wire"
)

func (s *backupStage) sleep(h *host) {
	s.say(h, &wire.Stopped{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation})
	s.run(10 * tick)
}

// reservation returns the key's placement, which must be reserved, and its host.
func (s *backupStage) reservation() (*wire.Placement, *host) {
	s.Helper()
	p := new(wire.Placement)
	s.leaders[0].t.Stored(lead.Placements, savedKey, p)
	for _, h := range s.hosts {
		if p.ReservedIn != 0 && h.dc == 0 && h.session == p.Session {
			return p, h
		}
	}
	s.Fatalf("nothing is reserved: {%v}", p)
	return nil, nil
}

// wakeAndLoseTheLeader wakes the sleeping actor, and then elects a leader whose disk lacks any write of that wake.
func (s *backupStage) wakeAndLoseTheLeader() *host {
	disk := maps.Clone(s.leaders[0].t.Reader.(memory))
	h := s.call(0)
	s.leadOn(s.T, 0, disk, false)
	s.leaders[0].t.Elected++
	s.run(10 * tick)
	return h
}

// askOnce returns the answer to a call's question if that needs no commit, and otherwise nil.
func (s *backupStage) askOnce() (answer *wire.Answer) {
	s.onAnswer = func(m wire.Message) { answer = m.(*wire.Answer) }
	s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey}})
	s.onAnswer = nil
	return answer
}

func TestAWakeWaitsForNoCommit(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	for range 2 { // the second caller comes before the wake's own write has committed
		if answer := s.askOnce(); answer.GetGeneration() != 2 {
			t.Fatalf("waited for a commit: the answer is {%v}", answer)
		}
	}
}

func TestAWakeWaitsForTheLastGenerationsWrites(t *testing.T) {
	s := newBackupStage(t)
	h := s.call(0)
	stopped := &wire.Stopped{Session: h.session, Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation}
	s.leaders[0].Receive(s.now, wire.Frame{From: h.addr, Body: stopped})
	if answer := s.askOnce(); answer != nil {
		t.Fatalf("woken before it was placed: {%v}", answer)
	}
}

func TestALaterLeaderStartsTheSameGenerationOnTheSameHost(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	first := s.wakeAndLoseTheLeader()
	if answer := s.askOnce(); wire.Addr(answer.GetHost()) != first.addr || answer.GetGeneration() != 2 {
		t.Fatalf("two copies: generation 2 runs on %v, and the answer is {%v}", first.addr, answer)
	}
}

func TestALaterLeaderStopsAReservationBeforeItChoosesAnotherHost(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	first := s.wakeAndLoseTheLeader()
	first.full, first.deaf = true, true
	s.run(time.Second)
	if answer := s.askOnce(); answer.GetError() == nil {
		t.Fatalf("a full host has not stopped, and the answer is {%v}", answer)
	}
	first.deaf = false
	s.run(10 * tick)
	s.askOnce()
	s.run(10 * tick)
	if next := s.call(0); next == first || next.woken.Generation != 3 {
		t.Fatalf("the actor wakes as {%v} on %v", next.woken.Generation, next.addr)
	}
}

func TestAGenerationThatMayHaveRunIsNotReused(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	s.wakeAndLoseTheLeader().frozen = true
	s.run(4 * time.Second)
	if generation := s.call(0).woken.Generation; generation != 3 {
		t.Fatalf("reused: generation %d follows 2", generation)
	}
}

func TestAReservationThatWasStartedIsNotReused(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	s.call(0).frozen = true
	s.run(4 * time.Second)
	if generation := s.call(0).woken.Generation; generation != 3 {
		t.Fatalf("reused: generation %d follows 2", generation)
	}
}

func TestALeaderReplacesItsOwnReservationAtOnce(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	_, reserved := s.reservation()
	reserved.frozen = true
	s.run(2 * time.Second) // it is in doubt, and not yet dead
	if h := s.call(0); h == reserved || h.woken.Generation != 2 {
		t.Fatalf("the actor wakes as generation %d on %v", h.woken.Generation, h.addr)
	}
}

func TestAReservedHostThatHasFarMoreActorsIsPassedOver(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	_, reserved := s.reservation()
	reserved.load = 1000
	s.run(time.Second)
	if s.call(0) == reserved {
		t.Fatal("the actor wakes on the busy host")
	}
}

func TestAReservationDoesNotRaiseAnActorsHostVersion(t *testing.T) {
	s := newBackupStage(t)
	h := s.call(0)
	s.deploy(s.hosts[wire.HostAddr(0)+wire.HostAddr(1)-h.addr], 2)
	h.full = true // so the newer host is the only choice
	s.run(time.Second)
	s.sleep(h)
	var p wire.Placement
	s.leaders[0].t.Stored(lead.Placements, savedKey, &p)
	if p.HostVersion != 0 {
		t.Fatalf("barred from a rollback: the sleeping actor has {%v}", &p)
	}
}

func TestAReservedActorIsShownAsAsleep(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	s.reservation()
	if shown := s.leaders[0].home.Inspect(s.latest(), nil, 1); shown.Awake || shown.Generation != 1 {
		t.Fatalf("awake: %v, at generation %d", shown.Awake, shown.Generation)
	}
}
