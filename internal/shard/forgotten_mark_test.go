package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

// markStage has a home, a, that has begun a destroy. It is cut off from most of the others.
type markStage struct {
	*backupStage
	oldA, oldB memory
	talksTo    quorum.Set   // those that a can talk to
	hears      quorum.Set   // others that it hears, though they do not hear it
	proposal   []wire.Frame // on its slow way to e, and lost on the way to the others
}

func newMarkStage(t *testing.T, talksTo ...wire.DC) *markStage {
	s := &markStage{backupStage: newStageOfFive(t), talksTo: quorum.Of(talksTo...)}
	s.run(100 * time.Millisecond) // so that no beat falls between the old disk and the cut
	s.oldA, s.oldB = s.diskOf(dcA), s.diskOf(dcB)
	s.drops = func(f wire.Frame) bool {
		_, consensus := f.Body.(*wire.Consensus)
		pair := quorum.Of(f.From.DC(), f.To.DC())
		switch {
		case s.hosts[f.From] != nil || s.hosts[f.To] != nil || pair.Len() == 1:
			return false
		case f.To.DC() == dcA && s.hears.Has(f.From.DC()):
			return consensus
		case !pair.Has(dcA): // so that nobody else is a witness of b's rollback
			return pair.Has(dcB) && s.talksTo.Has(dcB)
		}
		if consensus && f.To.DC() == dcE {
			s.proposal = append(s.proposal, f)
		}
		return pair&s.talksTo == 0 || consensus
	}
	b := s.leaders[dcA].dir.Binding(savedKey)
	s.send(wire.Frame{
		From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA),
		Body: &wire.Ask{Seq: 1, Op: wire.Op_DESTROY, Key: savedKey, Id: b.Id, Version: b.Version, Token: 7},
	})
	return s
}

// rollBackB has b forget the mark, and rejoin without a.
func (s *markStage) rollBackB() {
	s.talksTo &^= quorum.Of(dcB)
	s.leadOn(s.T, dcB, s.oldB, true)
	s.run(leasesLapse + 2*remote)
	s.wantRejoined(dcB, false)
}

// wantNoDestroyBehindItsBack lets a's proposal, if there is one, reach only e. Then a forgets it, and rejoins without e.
func (s *markStage) wantNoDestroyBehindItsBack() {
	s.Helper()
	s.talksTo = quorum.Of(dcE)
	for end := s.now + prologue; s.now < end && s.proposal == nil; {
		s.run(tick)
	}
	for _, f := range s.proposal {
		s.deliver(f, tick)
	}
	s.run(2 * tick)
	s.drops, s.cut[dcE] = nil, true
	s.leadOn(s.T, dcA, s.oldA, true)
	s.run(prologue)
	s.wantRejoined(dcA, false)
	if s.call(dcA) == nil {
		s.Fatal("the actor does not run")
	}
	s.cut[dcA], s.cut[dcE] = true, false
	s.run(2 * prologue)
	if got := s.leaders[dcE].dir.Binding(savedKey); !got.Live() {
		s.Fatal("destroyed behind its home's back")
	}
}

func TestARejoinRelearnsTheMarksOfASilentHome(t *testing.T) {
	s := newMarkStage(t, dcB, dcE)
	for !s.leaders[dcA].dir.InFlight(savedKey) {
		s.run(tick)
	}
	s.rollBackB()
	s.wantNoDestroyBehindItsBack()
}

// e hears of the mark only after it has answered b's survey, so b cannot have learned it again.
func TestAnEndedLifeDoesNotCountTowardAMarksMajority(t *testing.T) {
	s := newMarkStage(t, dcB)
	s.run(time.Second)
	s.rollBackB()
	s.wantNoDestroyBehindItsBack()
}

// A home that has heard no majority of late gives a destroy up anyway.
func TestAnEndedLifeDoesNotCountTowardAMarksMajorityThoughTheHomeHearsOne(t *testing.T) {
	s := newMarkStage(t, dcB)
	s.hears = quorum.Of(dcC, dcD)
	s.run(time.Second)
	s.rollBackB()
	s.wantNoDestroyBehindItsBack()
}
