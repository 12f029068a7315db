package shard

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"berth.dev/berth/internal/shard/lead"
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

// inherit elects a leader that finds the last one's reservations on its disk.
func (s *stage) inherit(t *testing.T) {
	s.leadOn(t, 0, s.leaders[0].t.Reader.(memory), false)
	s.leaders[0].t.Elected++
	s.run(time.Second)
}

func TestAnInspectionShowsNoLowerGenerationThanHasRun(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	ran := s.wakeAndLoseTheLeader().woken.Generation
	if shown := s.leaders[0].home.Inspect(s.latest(), nil, 1); shown.Generation < ran {
		t.Fatalf("went back: generation %d is shown after %d has run", shown.Generation, ran)
	}
}

func TestAnEarlierLeadersReservationIsNotStartedOnceALossHasShown(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	s.inherit(t)
	l := s.leaders[0]
	l.dir.Witness(l.t.Progress.Seats[0].Beat + 1000)
	if route, err := l.home.Wake(s.latest(), 0); err == nil {
		t.Fatalf("not told: generation %d starts on state that is known to be older", route.Generation)
	}
}

func TestALeaderThatIsShortOfMemoryLeavesAReservationAlone(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	s.inherit(t)
	s.leaders[0].t.OutOfMemory = func() bool { return true }
	if _, err := s.leaders[0].home.Wake(s.latest(), 0); err.GetCode() != wire.CodeOverloaded {
		t.Fatalf("the caller is not told to back off: %v", err)
	}
}

func TestAnAlarmIsNotLateForAReservationThatIsWithdrawn(t *testing.T) {
	s := newAlarmStage(t, 1)
	b := s.leaders[0].dir.Binding(kind + "0")
	route, _ := s.leaders[0].home.Wake(b, 0)
	h := s.hosts[route.Host]
	s.due += 3 * time.Second
	s.setAlarm(h, &wire.Ring{Key: b.Key, Id: b.Id, Generation: route.Generation}, s.due)
	s.say(h, &wire.Stopped{Session: h.session, Key: b.Key, Id: b.Id, Generation: route.Generation})
	s.run(100 * time.Millisecond)
	s.inherit(t)
	var p wire.Placement
	s.leaders[0].t.Stored(lead.Placements, b.Key, &p)
	for _, h := range s.hosts {
		h.draining = h.dc == 0 && h.session == p.Session
	}
	s.wantRung(t, 100*time.Millisecond, 1, 1)
}

// addHost starts another host in the first datacenter.
func (s *stage) addHost() *host {
	h := &host{addr: wire.HostAddr(uint64(len(s.hosts)))}
	s.hosts[h.addr] = h
	s.heartbeat(h)
	return h
}

// createAsleep creates actors in the first datacenter, each of which gets a reservation.
func (s *stage) createAsleep(actors int) {
	for i := range actors {
		create := &wire.Ask{Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, i), Create: true}
		s.leaders[0].Receive(s.now, wire.Frame{From: wire.NodeAddr(0, gatewayNode), Body: create})
	}
	s.run(time.Second)
}

// wakeAtOnce wakes actors with no heartbeat in between, and returns the most that any host got.
func (s *stage) wakeAtOnce(t *testing.T, actors int) (most int) {
	got := map[wire.Addr]int{}
	for i := range actors {
		route, err := s.leaders[0].home.Wake(s.leaders[0].dir.Binding(fmt.Sprint(kind, i)), 0)
		if err != nil {
			t.Fatal(err)
		}
		got[route.Host]++
		most = max(most, got[route.Host])
	}
	return most
}

func TestABurstOfWakesSpreadsToHostsThatWereAddedWhileTheActorsSlept(t *testing.T) {
	const hosts, actors = 10, 1000
	s := newStage(t, 3)
	s.createAsleep(actors)
	for range hosts - hostsPerDC {
		s.addHost()
	}
	s.run(time.Second)
	if most := s.wakeAtOnce(t, actors); most > 2*actors/hosts {
		t.Fatalf("unbalanced: one of %d hosts got %d of %d actors", hosts, most, actors)
	}
}

func TestReservationsDoNotPileUpOnAHostThatWasLessBusyAtTheTime(t *testing.T) {
	const actors = 400
	s := newStage(t, 3)
	first, second := s.hosts[wire.HostAddr(0)], s.hosts[wire.HostAddr(1)]
	first.load, second.load = 10_000, 11_000
	s.run(time.Second)
	s.createAsleep(actors)
	second.load = first.load
	s.run(time.Second)
	if most := s.wakeAtOnce(t, actors); most > actors*6/10 {
		t.Fatalf("unbalanced: one of two equally busy hosts got %d of %d actors", most, actors)
	}
}

// The STOP waits for a commit and a State does not, so the actor would take a call and then be stopped in the middle of it.
func TestAReservationThatIsBeingWithdrawnIsNotStarted(t *testing.T) {
	s := newBackupStage(t)
	s.sleep(s.call(0))
	s.inherit(t)
	_, reserved := s.reservation()
	reserved.full, reserved.deaf = true, true
	s.run(time.Second)
	if _, err := s.leaders[0].home.Wake(s.latest(), 0); err == nil {
		t.Fatal("the reservation on a full host was not withdrawn")
	}
	reserved.full = false
	s.run(time.Second)
	if route, err := s.leaders[0].home.Wake(s.latest(), 0); err == nil {
		t.Fatalf("started after its STOP: generation %d on %v", route.Generation, route.Host)
	}
	reserved.deaf = false
	s.askOnce() // which repeats the STOP
	s.run(10 * tick)
	if generation := s.call(0).woken.Generation; generation != 3 {
		t.Fatalf("the actor wakes as generation %d", generation)
	}
}

func TestANewHostGetsItsShareOfActorsThatWereReservedBeforeItCame(t *testing.T) {
	const hosts, actors = 16, 480
	for _, leader := range []string{"same leader", "later leader"} {
		t.Run(leader, func(t *testing.T) {
			s := newStage(t, 3)
			for range hosts - hostsPerDC - 1 {
				s.addHost()
			}
			for _, h := range s.hosts {
				h.load = 1000
			}
			s.run(time.Second)
			s.createAsleep(actors)
			if leader == "later leader" {
				s.inherit(t)
			}
			added, got := s.addHost(), 0
			s.run(time.Second)
			for i := range actors {
				b := s.leaders[0].dir.Binding(fmt.Sprint(kind, i))
				route, err := s.leaders[0].home.Wake(b, 0)
				if err != nil { // its reservation is being withdrawn
					s.run(10 * tick)
					route, _ = s.leaders[0].home.Wake(b, 0)
				}
				if route.Host == added.addr {
					got++
				}
			}
			if share := actors / hosts; got < share/2 || got > 2*share {
				t.Fatalf("unbalanced: the new host got %d actors, and its share is %d", got, share)
			}
		})
	}
}
