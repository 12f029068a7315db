package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

func TestAReleaseAfreshWakesAnActorThatLostStateInAFailover(t *testing.T) {
	for name, moves := range map[string]uint64{"and stayed": 0, "and then moved": 1, "and then moved twice": 2} {
		t.Run(name, func(t *testing.T) {
			s := newFailoverStage(t)
			holder := s.standbyOf(dcA)
			s.cut[dcA], s.drops = true, func(f wire.Frame) bool { _, found := f.Body.(*wire.FoundCopy); return found }
			s.awaitEnding(5 * time.Second)
			s.run(2 * time.Second)
			s.restart(s.anyBut(holder))
			s.run(2 * prologue)
			s.cut[dcA] = false
			s.wipe()
			s.drops = nil
			if s.run(receiptsExpire); markOf(s.stored(savedKey)) == 0 {
				t.Fatal("its state should be marked as older")
			}
			for i := range moves {
				b := s.latest()
				s.ask(b.Home, &wire.Ask{Seq: 1, Op: wire.Op_MOVE, Key: savedKey, Id: b.Id, Version: b.Version, Home: s.anyBut(b.Home), Token: 7 + i})
				if s.latest().Home == b.Home {
					t.Fatal("it should have moved")
				}
			}
			var told bool
			s.onRing = func(_ *host, m *wire.Ring) { told = told || m.TellsOfLoss }
			s.decide(&wire.Hold{Afresh: true})
			if s.run(10 * time.Second); !told {
				t.Fatal("not told: nothing wakes it")
			}
		})
	}
}

// failOverUnrecovered has the actor leave its home for a datacenter that has no copy, and hears of none. That home then comes back.
func (s *failoverStage) failOverUnrecovered(holders ...wire.DC) {
	s.Helper()
	home := s.latest().Home
	s.cut[home], s.drops = true, func(f wire.Frame) bool { _, found := f.Body.(*wire.FoundCopy); return found }
	adopter := s.anyBut(holders...)
	dir := s.leaders[adopter].dir
	for giveUp := s.now + 5*time.Second; s.now < giveUp && !dir.Orphan(s.latest()); {
		s.run(tick)
	}
	dir.Resolve(&directory.Query{Key: savedKey, Need: directory.Current, AdoptHere: true, Done: func(directory.Result) {}, Expires: s.now})
	if s.run(time.Second); s.latest().Home != adopter {
		s.Fatalf("the story needs a failover to a datacenter with no copy: %v", s.latest())
	}
	s.cut[home] = false
	s.run(3 * time.Second)
}

// failOverTwiceUnrecovered leaves the actor in a third home, and its state only in A. Its second home has lost nothing.
func (s *failoverStage) failOverTwiceUnrecovered() {
	standby := s.standbyOf(dcA)
	s.failOverUnrecovered(standby)
	s.failOverUnrecovered(standby)
	s.lead(s.T, standby, true)
	s.run(2 * prologue)
}

// withoutReportsOfLoss drops no frame, but clears a field that release 0.2.0 does not send.
func withoutReportsOfLoss(f wire.Frame) bool {
	switch m := f.Body.(type) {
	case *wire.Renew:
		m.LossReportedIn = 0
	case *wire.FoundCopy:
		m.LossReportedIn = 0
	}
	return false
}

func TestASecondFailoverDoesNotHideTheFirstHomesLoss(t *testing.T) {
	for name, loseA := range map[string]func(*failoverStage){
		"it comes back empty": func(s *failoverStage) { s.wipe(); s.run(4 * prologue); s.drops = nil },
		"it is declared lost": func(s *failoverStage) { s.lose(dcA, s.latest().Home); s.run(4 * prologue); s.drops = nil },
		"it comes back empty with release 0.2.0, which tells no other datacenter": func(s *failoverStage) {
			s.drops = func(f wire.Frame) bool {
				_, found := f.Body.(*wire.FoundCopy)
				return withoutReportsOfLoss(f) || found
			}
			s.wipe()
			s.run(4 * prologue)
			s.drops = withoutReportsOfLoss
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, told := newFailoverStage(t), false
			s.onRing = func(_ *host, m *wire.Ring) { told = told || m.TellsOfLoss }
			s.failOverTwiceUnrecovered()
			loseA(s)
			if s.run(10 * time.Second); told {
				t.Fatal("woken before any release, so its hook may shut its backup out")
			}
			s.releaseAfresh()
			if s.run(10 * time.Second); !told {
				t.Fatal("not told: nothing wakes it")
			}
		})
	}
}

func TestAnActorThatFailedOverTwiceIsHeldOnceItsFirstHomeIsLost(t *testing.T) {
	s := newFailoverStage(t)
	s.failOverTwiceUnrecovered()
	s.lose(dcA, s.latest().Home)
	s.run(4 * prologue)
	s.drops = nil
	s.run(10 * time.Second)
	if answer := s.tryCall(s.latest().Home, savedKey); answer.Error.GetCode() != wire.CodeHeld {
		t.Fatalf("not held: its hook may shut its backup out: %v", answer)
	}
}

func TestAnEarlierReleaseDoesNotCoverTheLossInALaterFailover(t *testing.T) {
	s, told := newFailoverStage(t), false
	s.cut[dcA] = true
	s.run(6 * time.Second)
	second := s.latest().Home
	s.declareLost(second, dcA)
	s.releaseAfresh()
	s.run(10 * time.Second)

	s.onRing = func(_ *host, m *wire.Ring) { told = told || m.TellsOfLoss }
	standby := s.standbyOf(second)
	s.failOverUnrecovered(standby)
	for _, dc := range []wire.DC{standby, second} {
		s.lead(t, dc, true)
		s.run(2 * prologue)
	}
	s.drops = nil
	if s.run(10 * time.Second); told {
		t.Fatal("woken before any release, so its hook may shut its backup out")
	}
	s.hold(false)
	if s.run(time.Minute); told {
		t.Fatal("woken by a plain release, so its hook may shut its backup out")
	}
	s.releaseAfresh()
	if s.run(10 * time.Second); !told {
		t.Fatal("not told: nothing wakes it")
	}
}

func TestAFailoverEndsNoHoldForARestore(t *testing.T) {
	s := newFailoverStage(t)
	s.wipeHomeAndStandby()
	s.failOver()
	if s.call(s.latest().Home) != nil {
		t.Fatal("not held: its hook may shut its backup out")
	}
	if s.releaseOf(dcA, false); s.call(s.latest().Home) == nil {
		t.Fatal("still held after the release")
	}
}

func TestAnActorThatFailedOverSixTimesIsHeldOnceItsFirstHomeIsLost(t *testing.T) {
	for name, loseA := range map[string]func(*failoverStage){
		"it comes back empty": func(s *failoverStage) { s.wipe() },
		"it is declared lost": func(s *failoverStage) { s.lose(dcA, s.latest().Home) },
	} {
		t.Run(name, func(t *testing.T) {
			s, told := newFailoverStage(t), false
			s.onRing = func(_ *host, m *wire.Ring) { told = told || m.TellsOfLoss }
			standby := s.standbyOf(dcA)
			for range directory.MaxEarlierAdoptions + 2 {
				s.failOverUnrecovered(standby)
			}
			s.lead(t, standby, true)
			s.run(2 * prologue)
			loseA(s)
			s.run(4 * prologue)
			s.drops = nil
			if s.run(10 * time.Second); s.call(s.latest().Home) != nil {
				t.Fatal("not held: its hook may shut its backup out")
			}
			s.releaseOf(dcA, true)
			if s.run(10 * time.Second); !told {
				t.Fatal("not told: nothing wakes it")
			}
		})
	}
}
