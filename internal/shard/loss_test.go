package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// The store does not suspect the old data, so only the other datacenters can show that it is old.
func TestAnEarlierLifeThatComesBackMarksItsStateAsOlder(t *testing.T) {
	s := newBackupStage(t)
	old := s.copyDisk(0)
	s.wipeAndRelease()
	s.write(s.call(0), 2, 1)
	s.leadOn(t, 0, old.data, false)
	s.run(2 * prologue)
	if s.leaders[0].Waiting() != nil || markOf(s.call(0).woken.Entries) == 0 {
		t.Fatalf("out of date: life %d takes the state of the first for current, or does not serve", s.leaders[0].t.Life(0))
	}
	entries := s.call(0).woken.Entries
	if value := entryOf(entries, "u0"); len(value) == 0 || value[0] != 1 || markOf(entries) > old.taken {
		t.Fatalf("wrong state: it starts with %.1q, and is marked with the time %d on a disk from %d", value, markOf(entries), old.taken)
	}
}

// declareALost returns the disk that a is left with. It was only cut off.
func (s *backupStage) declareALost() memory {
	s.cut[0] = true
	s.run(prologue)
	s.declareLost(1, 0)
	s.cut[0] = false
	return s.leaders[0].t.Reader.(memory)
}

// While it is cut off, a restarts so often that it asks for a later life than its replacement's.
func TestALostLifeCannotCountPastItsReplacement(t *testing.T) { countPastReplacement(t, false) }

func TestAnOperatorsWordDoesNotReviveALostLife(t *testing.T) { countPastReplacement(t, true) }

func countPastReplacement(t *testing.T, vouched bool) {
	s := newBackupStage(t)
	old := s.declareALost()
	s.wipe()
	replacement := s.leaders[1].t.Life(0)
	s.cut[0] = true
	s.leadOn(t, 0, old, true)
	for s.leaders[0].t.Life(0) <= replacement {
		s.run(100 * time.Millisecond)
		s.restart(0)
	}
	if vouched {
		s.leaders[0].Vouch()
		s.run(prologue)
	}
	s.cut[0] = false
	s.run(prologue)
	if life := s.leaders[1].t.Life(0); life != replacement || s.leaders[0].Waiting() == nil {
		t.Fatalf("the replacement is unseated: b has met life %d after %d", life, replacement)
	}
}

// a's old nodes get their links back for a while, in place of its replacement's. They rejoin at once if there is only one.
func TestALostLifeThatComesBackCostsItsReplacementNothing(t *testing.T) {
	for _, rejoins := range []bool{false, true} {
		s := newBackupStage(t)
		old := s.declareALost()
		s.wipeAndRelease()
		s.write(s.call(0), 2, 1)
		if _, bundle := s.backUp(0, func() {}); bundle == nil {
			t.Fatal("the replacement has saved nothing")
		}
		replacement := s.leaders[0].t.Reader.(memory)
		s.leadOn(t, 0, old, rejoins)
		s.run(2 * prologue)
		oldWaits := s.leaders[0].Waiting()
		s.leadOn(t, 0, replacement, false)
		s.run(2 * prologue)
		if _, bundle := s.backUp(0, func() {}); bundle == nil || markOf(bundle.Actors[0].Entries) != 0 {
			t.Fatal("the replacement has discarded its state, or takes it for older")
		}
		if oldWaits == nil {
			t.Fatal("the lost life served on")
		}
	}
}

func TestALostLifeStopsOnceItIsHeard(t *testing.T) {
	s := newBackupStage(t)
	s.declareALost()
	if s.run(2 * prologue); !strings.Contains(fmt.Sprint(s.leaders[0].Waiting()), "was declared lost") {
		t.Fatalf("the lost life serves on, or does not say why not: %v", s.leaders[0].Waiting())
	}
	if s.wipe(); s.leaders[0].Waiting() != nil {
		t.Fatal(s.leaders[0].Waiting())
	}
}

// A late survey stands in for a datacenter that had met c's last life, and was cut off during the declaration.
func TestADeclarationCoversALifeThatItsMakerHadNotMet(t *testing.T) {
	s := newBackupStage(t)
	s.cut[2] = true
	s.run(prologue)
	s.declareLost(1, 2)
	s.leaders[1].Receive(s.now, wire.Frame{From: wire.NodeAddr(2, leaderNode), FromLife: 1, Body: &wire.Survey{Nonce: 1, Round: 1}})
	if s.wipe(); s.leaders[0].Waiting() != nil {
		t.Fatal(s.leaders[0].Waiting())
	}
	s.cut[2] = false
	s.lead(t, 2, true)
	s.wantCToServe()
}

// a is cut off just as b declares the loss, so only b knows of it when c's replacement starts.
func TestAReplacementOutlivesADeclarationInFlight(t *testing.T) {
	s := newBackupStage(t)
	s.declareAloneAtB()
	s.run(prologue)
	s.cut[2] = false
	s.lead(t, 2, true)
	s.run(prologue)
	s.cut[0] = false
	s.wantCToServe()
}

func (s *backupStage) wantCToServe() {
	s.Helper()
	if s.run(2 * prologue); s.leaders[2].Waiting() != nil || !s.leaders[1].dir.Hears(2) {
		s.Fatalf("the replacement does not serve: %v", s.leaders[2].Waiting())
	}
}

func TestADeclarationOutlastsTheDatacenterThatDecidedIt(t *testing.T) {
	s := newStage(t, 3)
	s.cut[2] = true
	s.leaders[1].Receive(s.now, wire.Frame{From: wire.NodeAddr(2, leaderNode), Body: &wire.LossPoll{FirstLives: []uint32{0, 0, 1}}})
	if s.run(5 * time.Second); s.leaders[0].Lost() == 0 {
		t.Fatal("out of date: b keeps a declaration to itself, since another decided it")
	}
}
