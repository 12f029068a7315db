package shard

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// The store vouches for the old data, as it does when a node that an override left out wins an election.
func TestAnEarlierLifeThatComesBackDiscardsItsState(t *testing.T) {
	s := newBackupStage(t)
	old := maps.Clone(s.leaders[0].t.Reader.(memory))
	s.wipe()
	s.write(s.call(0), 2, 1)
	s.leadOn(t, 0, old, false)
	s.run(2 * prologue)
	if _, bundle := s.backUp(0, func() {}); bundle != nil || s.leaders[0].Waiting() != nil {
		t.Fatalf("out of date: life %d has the state of the first, or does not serve", s.leaders[0].t.Life(0))
	}
}

// declareALost returns the disk that a is left with. It was only cut off.
func (s *backupStage) declareALost() memory {
	s.cut[0] = true
	s.run(prologue)
	for s.ask(1, &wire.Ask{Seq: 1, Op: wire.Op_DECLARE_LOST, Home: 0}).(*wire.Answer).Error.GetMaybe() {
		s.run(time.Second)
	}
	s.cut[0] = false
	return s.leaders[0].t.Reader.(memory)
}

// a's old nodes get their links back for a while, in place of its replacement's. They rejoin at once if there is only one.
func TestALostLifeThatComesBackCostsItsReplacementNothing(t *testing.T) {
	for _, rejoins := range []bool{false, true} {
		s := newBackupStage(t)
		old := s.declareALost()
		s.wipe()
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
		if _, bundle := s.backUp(0, func() {}); bundle == nil {
			t.Fatal("the replacement has discarded its state")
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
	for s.ask(1, &wire.Ask{Seq: 1, Op: wire.Op_DECLARE_LOST, Home: 2}).(*wire.Answer).Error.GetMaybe() {
		s.run(time.Second)
	}
	s.leaders[1].Receive(s.now, wire.Frame{From: wire.NodeAddr(2, leaderNode), FromLife: 1, Body: &wire.Survey{Nonce: 1, Round: 1}})
	if s.wipe(); s.leaders[0].Waiting() != nil {
		t.Fatal(s.leaders[0].Waiting())
	}
	s.cut[2] = false
	s.lead(t, 2, true)
	s.wantCToServe()
}

// a is cut off just as b proposes, so the claim is still in flight when c's replacement surveys b.
func TestAReplacementOutlivesADeclarationInFlight(t *testing.T) {
	s := newBackupStage(t)
	s.cut[2] = true
	s.run(prologue)
	s.cut[0] = true
	s.ask(1, &wire.Ask{Seq: 1, Op: wire.Op_DECLARE_LOST, Home: 2})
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
	loss := &wire.Binding{Key: "/lost/c", Version: 1, Destroyed: true, Home: 2, HomeLife: 1}
	s.leaders[1].dir.Learn(loss)
	if s.run(5 * time.Second); s.leaders[0].dir.Binding(loss.Key) == nil {
		t.Fatal("out of date: b keeps a declaration to itself, since another decided it")
	}
}
