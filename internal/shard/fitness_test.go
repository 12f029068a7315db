package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

// newUnevenStage has one actor in A, which has written on a host of version 2. B is its standby, and the first choice of every rule.
func newUnevenStage(t *testing.T, failsOver bool) *failoverStage {
	t.Parallel()
	s := newStageWithoutFailover(t)
	for _, h := range s.hosts {
		s.deploy(h, 2)
		h.failsOver = failsOver
	}
	s.run(2 * time.Second)
	s.first = s.create(savedKey)
	if s.put("one"); s.standbyOf(dcA) != dcB {
		t.Fatal("B is not the standby")
	}
	return s
}

// replaceHosts stops those of some datacenters, and starts them again as changed.
func (s *failoverStage) replaceHosts(change func(*host), in ...wire.DC) {
	for _, h := range s.hosts {
		if slices.Contains(in, h.dc) {
			s.deploy(h, h.version)
			change(h)
		}
	}
	s.run(2 * time.Second)
}

func (s *failoverStage) evacuateA() {
	s.send(wire.Frame{From: wire.NodeAddr(dcB, leaderNode), To: wire.LeaderAddr(dcB), Body: &wire.Evacuate{Close: 1 << dcA}})
}

var unfitHosts = map[string]func(*host){
	"no host":     func(h *host) { h.frozen = true },
	"older hosts": func(h *host) { h.version = 1 },
}

func TestAnActorGoesOnlyWhereItCanRun(t *testing.T) {
	for unfit, change := range unfitHosts {
		for way, leave := range map[string]func(*failoverStage){
			"a failover":    func(s *failoverStage) { s.cut[dcA] = true },
			"a declaration": func(s *failoverStage) { s.destroyDatacenter(dcA, prologue) },
			"a list":        func(s *failoverStage) { s.listAll(inBC) },
			"an evacuation": (*failoverStage).evacuateA,
		} {
			t.Run(way+" and "+unfit, func(t *testing.T) {
				s := newUnevenStage(t, way == "a failover")
				s.replaceHosts(change, dcB)
				leave(s)
				s.run(6 * time.Second)
				if home := s.latest().Home; home == dcA || s.tryCall(home, savedKey).Host == 0 {
					t.Errorf("stranded in %c", fiveNames[home])
				}
			})
		}
	}
}

func TestAnActorThatCanRunNowhereElseWaitsForItsHome(t *testing.T) {
	for unfit, change := range unfitHosts {
		t.Run(unfit, func(t *testing.T) {
			s := newUnevenStage(t, true)
			s.replaceHosts(change, dcB, dcC, dcD, dcE)
			s.cut[dcA] = true
			if s.run(6 * time.Second); s.tryCall(dcC, savedKey).Error.GetCode() != wire.CodeNoHost {
				t.Errorf("its caller gets %v", s.tryCall(dcC, savedKey))
			}
			s.cut[dcA] = false
			s.run(3 * time.Second)
			s.wantRunning("one")
		})
	}
}

// The home's last word is that it has version 3, but the copy shows that the actor has never written on that.
func TestASleeperFailsOverFromTheOnlyDatacenterWithNewerHosts(t *testing.T) {
	s := newUnevenStage(t, true)
	s.replaceHosts(func(h *host) { h.version = 3 }, dcA)
	s.cut[dcA] = true
	s.run(5 * time.Second)
	s.wantRunning("one")
}

func TestAnActorThatHasOnlyReadOnANewerHostFailsOverToNoOlder(t *testing.T) {
	s := newUnevenStage(t, true)
	s.replaceHosts(func(h *host) { h.version = 3 }, dcA)
	if h := s.wantRunning("one"); h.version != 3 {
		t.Fatalf("it was placed on version %d", h.version)
	}
	s.cut[dcA] = true
	s.run(5 * time.Second)
	if home := s.latest().Home; home != dcA && s.tryCall(home, savedKey).Host != 0 {
		t.Error("it runs on version 2, after 3")
	}
}

func TestAnActorThatHasNeverSavedFailsOverToNoOlderHost(t *testing.T) {
	knownbug.Expect(t, "failover-lowers-the-version", "it runs on version 2, after 3")
	const key = kind + "blank"
	s := newUnevenStage(t, true)
	s.replaceHosts(func(h *host) { h.version = 3 }, dcA)
	s.create(key)
	s.run(time.Second)
	s.cut[dcA] = true
	s.run(5 * time.Second)
	if home := s.leaders[dcB].dir.Binding(key).Home; home != dcA && s.tryCall(home, key).Host != 0 {
		t.Error("it runs on version 2, after 3")
	}
}

// The wake's own frame is lost, and so is its leader.
func TestAnActorAnswersOnANewerHostOnlyOnceItsCopyShowsThatVersion(t *testing.T) {
	s := newUnevenStage(t, true)
	s.replaceHosts(func(h *host) { h.version = 3 }, dcA)
	s.dropDeltas()
	h := s.wantRunning("one")
	s.electOn(dcA, s.diskOf(dcA))
	s.drops = nil
	s.run(3 * time.Second)
	l, confirmed := s.leaders[dcA], false
	transmit := l.t.Transmit
	l.t.Transmit = func(f wire.Frame) {
		if _, ok := f.Body.(*wire.CopyConfirmed); ok {
			if version, _ := s.leaders[dcB].holder.HostVersion(s.latest()); version != 3 {
				t.Errorf("confirmed while the copy shows version %d", version)
			}
			confirmed = true
		}
		transmit(f)
	}
	s.say(h, &wire.AwaitCopy{Key: savedKey, Id: h.woken.Id, Generation: h.woken.Generation, LastSave: h.woken.LastSave})
	if s.run(time.Second); !confirmed {
		t.Error("never confirmed")
	}
}

func TestANewActorGetsNoHomeWithoutAHost(t *testing.T) {
	for way, prepare := range map[string]func(*failoverStage){
		"a list":        func(s *failoverStage) { s.listAll(inBC) },
		"an evacuation": (*failoverStage).evacuateA,
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			s := newStageWithoutFailover(t)
			s.replaceHosts(func(*host) {}, dcA, dcB, dcC, dcD, dcE)
			s.replaceHosts(unfitHosts["no host"], dcB)
			s.run(350 * tick) // just after a Renew
			prepare(s)
			for i := range 10 {
				a := s.ask(dcA, &wire.Ask{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: fmt.Sprint(kind, i), Create: true}).(*wire.Answer)
				if a.Binding.GetHome() == dcB || a.Error != nil {
					t.Fatalf("a create gets %v", a)
				}
			}
		})
	}
}

func TestARequestForAHomeWithoutAHostIsRefused(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.create(savedKey)
	s.replaceHosts(unfitHosts["no host"], dcB)
	for _, m := range []*wire.Ask{
		{Seq: 1, Op: wire.Op_GET_OR_CREATE, Key: kind + "new", Create: true, Home: dcB, NamedHome: true},
		{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Version: 1, Home: dcB, Token: 7},
	} {
		if answer := s.ask(dcA, m).(*wire.Answer); answer.Error.GetCode() != wire.CodeNoHost {
			t.Errorf("%v gets %v", m.Op, answer)
		}
	}
}

func TestAnActorDoesNotFailOverToADatacenterThatCanGetNoLease(t *testing.T) {
	s := newUnevenStage(t, true)
	s.cut[dcE] = true
	s.restart(dcB)
	s.run(20 * time.Second)
	s.cut[dcA] = true
	s.run(8 * time.Second)
	s.wantRunning("one")
}

func TestAHomeSaysBeforehandThatItsActorsHaveNowhereToGo(t *testing.T) {
	for want, change := range map[string]func(*failoverStage){
		"fewer than two other": func(s *failoverStage) { s.listAll(1<<dcA | 1<<dcB) },
		"is off":               func(s *failoverStage) { s.setStandby(false) },
		"has a host":           func(s *failoverStage) { s.replaceHosts(unfitHosts["no host"], dcB, dcC, dcD, dcE) },
		"new enough":           func(s *failoverStage) { s.replaceHosts(unfitHosts["older hosts"], dcB, dcC, dcD, dcE) },
	} {
		t.Run(want, func(t *testing.T) {
			s := newUnevenStage(t, true)
			obstacle := func() string { return s.leaders[dcA].dir.Failover.Report()[0].Obstacle }
			if obstacle() != "" {
				t.Fatalf("with nothing wrong, it says %q", obstacle())
			}
			change(s)
			if s.run(time.Second); !strings.Contains(obstacle(), want) {
				t.Errorf("it says %q", obstacle())
			}
		})
	}
}

func TestAnActorThatWaitsToLeaveStaysWhileItsHostRestarts(t *testing.T) {
	for way, leave := range map[string]func(*failoverStage){
		"a list":        func(s *failoverStage) { s.listAll(inBC) },
		"an evacuation": (*failoverStage).evacuateA,
	} {
		t.Run(way, func(t *testing.T) {
			s := newUnevenStage(t, false)
			s.replaceHosts(unfitHosts["no host"], dcB, dcC, dcD, dcE)
			leave(s)
			s.replaceHosts(unfitHosts["no host"], dcA)
			if s.run(10 * time.Second); s.latest().Home != dcA {
				t.Errorf("stranded in %c", fiveNames[s.latest().Home])
			}
		})
	}
}

// waitToLeave has an actor whose hosts have no version wait for an evacuation, and then stops the last of those.
func waitToLeave(t *testing.T) *failoverStage {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.first = s.create(savedKey)
	s.put("one")
	s.replaceHosts(unfitHosts["no host"], dcB, dcC, dcD, dcE)
	s.evacuateA()
	s.run(5 * time.Second)
	s.replaceHosts(unfitHosts["no host"], dcA)
	return s
}

func TestAnActorWithNoHostVersionStaysWhileItsHostRestarts(t *testing.T) {
	s := waitToLeave(t)
	if s.run(20 * time.Second); s.latest().Home != dcA {
		t.Fatalf("stranded in %c", fiveNames[s.latest().Home])
	}
	s.replaceHosts(func(h *host) { h.frozen = false }, dcD)
	if s.run(5 * time.Second); s.latest().Home != dcD {
		t.Errorf("once D has a host it is in %c", fiveNames[s.latest().Home])
	}
}

func TestAnActorWithNoHostVersionStaysWhileItsHostAndItsLeaderRestart(t *testing.T) {
	knownbug.Expect(t, "host-restart-strands-evacuees", "stranded in")
	s := waitToLeave(t)
	s.leadOn(t, dcA, s.copyDisk(dcA).data, false)
	if s.run(20 * time.Second); s.latest().Home != dcA {
		t.Errorf("stranded in %c", fiveNames[s.latest().Home])
	}
}

func TestAFirstCallPicksNoHomeThatHasJustBeenCutOff(t *testing.T) {
	for _, cut := range []wire.DC{dcB, dcC} {
		t.Run(fiveNames[cut:cut+1], func(t *testing.T) {
			t.Parallel()
			s := newStageWithoutFailover(t)
			s.listAll(inBC)
			s.run(time.Second)
			s.cut[cut] = true
			for range 5 { // as a gateway repeats it
				s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Ask{Seq: 1, Op: wire.Op_CALL, Key: savedKey, Create: true}})
				s.run(time.Second)
			}
			if b := s.leaders[dcA].dir.Binding(savedKey); !b.Live() || b.Home == cut {
				t.Errorf("its binding is %v", b)
			}
		})
	}
}

func TestARequestedMoveWithNoPathInsideItsListStopsNothing(t *testing.T) {
	t.Parallel()
	s := newStageWithoutFailover(t)
	s.listAll(1<<dcA | 1<<dcB)
	s.run(time.Second)
	s.create(savedKey)
	generation := s.tryCall(dcA, savedKey).Generation
	s.drops = func(f wire.Frame) bool { return f.Within() != 0 }
	move := &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Version: 1, Home: dcB, Token: 7}
	if answer := s.ask(dcA, move).(*wire.Answer); answer.Error.GetCode() != wire.CodeUnavailable || s.tryCall(dcA, savedKey).Generation != generation {
		t.Errorf("it gets %v, and the actor then runs as %v", answer, s.tryCall(dcA, savedKey))
	}
	s.drops = nil
	if s.ask(dcA, move); s.latest().Home != dcB {
		t.Error("it does not move once it can")
	}
}
