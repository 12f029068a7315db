package shard

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// forkedKey is created only in a history that the other datacenters do not inherit.
const forkedKey = kind + "forked"

func (s growthStage) restartOn(dc wire.DC, disk memory) { s.leadOn(s.T, dc, disk, true) }

func (s growthStage) restart(dc wire.DC) { s.restartOn(dc, s.copyDisk(dc)) }

// decideAlone has the founder create both keys.
func (s growthStage) decideAlone() {
	a := s.leaders[dcA]
	a.dir.Propose(&wire.Binding{Key: forkedKey, Version: 1, Id: wire.NewID(a.t.Random), HomeLife: a.t.Life(dcA)})
	s.claim(dcA)
	s.run(time.Second)
}

// growAndCreate adds b, which then creates grownKey.
func (s growthStage) growAndCreate() {
	s.addDatacenter()
	s.awaitVoters(oldVoters)
	s.run(time.Second)
	s.claim(dcB)
	s.run(time.Second)
}

// forkInACut grows a lone datacenter to some size. It then cuts that off, and puts back its disks and its file.
func forkInACut(t *testing.T, size int) (s growthStage, heal func()) {
	s = growthStage{newStageOf(t, "a", 1), t}
	alone, old := s.cluster, s.copyDisk(dcA)
	s.growAndCreate()
	for len(s.leaders) < size {
		s.addDatacenter()
	}
	grown := s.cluster
	s.cluster, s.drops = alone, func(wire.Frame) bool { return true }
	s.run(2 * remote)
	s.restartOn(dcA, old)
	s.run(prologue)
	s.decideAlone()
	s.cluster = grown
	return s, func() {
		s.drops = nil
		s.leaders[dcA].Regroup(grown)
	}
}

func (s growthStage) wantNoSpread() {
	s.Helper()
	if slices.ContainsFunc(s.leaders[1:], func(l *Leader) bool { return l.dir.Binding(forkedKey) != nil }) {
		s.Fatal("forked: another datacenter has learned what a decided alone")
	}
}

// wantFounderStopped goes on to empty its disks, after which all must serve and agree.
func (s growthStage) wantFounderStopped() {
	s.Helper()
	if s.run(2 * prologue); !s.leaders[dcA].t.Progress.Forked || s.leaders[dcA].Waiting() == nil {
		s.Fatalf("forked: a goes on with {%v}, and b has {%v}", s.leaders[dcA].dir.Binding(grownKey), s.leaders[dcB].dir.Binding(grownKey))
	}
	s.wantNoSpread()
	s.lead(s.T, dcA, true)
	s.run(2 * prologue)
	for dc, l := range s.leaders {
		if l.Waiting() != nil || l.dir.Binding(grownKey).GetHome() != dcB {
			s.Fatalf("once a is emptied, datacenter %d has {%v}, and waits for %v", dc, l.dir.Binding(grownKey), l.Waiting())
		}
	}
}

func TestAForkedFounderStopsWhoeverIsRejoiningAtTheHeal(t *testing.T) {
	for name, restarted := range map[string][]wire.DC{"the founder": {dcA}, "the other": {dcB}, "both": {dcA, dcB}} {
		t.Run(name, func(t *testing.T) {
			s, heal := forkInACut(t, 2)
			for _, dc := range restarted {
				s.restart(dc)
			}
			heal()
			s.wantFounderStopped()
		})
	}
}

func TestAnEmptyDatacenterLearnsNothingFromAForkedFounder(t *testing.T) {
	s, heal := forkInACut(t, 3)
	s.lead(t, dcC, true)
	s.cut[dcB] = true
	heal()
	s.run(prologue)
	s.wantNoSpread()
	s.cut[dcB] = false
	s.wantFounderStopped()
}

func TestAFounderStopsOnDisksFromAnAbandonedHistory(t *testing.T) {
	for name, restarts := range map[string]int{"of the same life": 0, "of a life whose number was taken again": 1, "of a higher life": 3} {
		t.Run(name, func(t *testing.T) {
			s := growthStage{newStageOf(t, "a", 1), t}
			old := s.copyDisk(dcA)
			for range restarts {
				s.restart(dcA)
				s.run(prologue)
			}
			s.decideAlone()
			abandoned := s.copyDisk(dcA)
			s.restartOn(dcA, old)
			s.run(prologue)
			s.growAndCreate()
			s.restartOn(dcA, abandoned)
			s.wantFounderStopped()
		})
	}
}

func TestAFounderRejoinsOnDisksFromItsOwnPast(t *testing.T) {
	s := growthStage{newStageOf(t, "a", 1), t}
	var disks []memory
	for range 2 {
		disks = append(disks, s.copyDisk(dcA))
		s.restart(dcA)
		s.run(time.Second)
		disks = append(disks, s.copyDisk(dcA)) // while it rejoins
		s.run(prologue)
	}
	disks = append(disks, s.copyDisk(dcA))
	s.growAndCreate()
	for i, disk := range disks {
		s.restartOn(dcA, disk)
		s.restart(dcB)
		s.run(2 * prologue)
		if a, b := s.leaders[dcA], s.leaders[dcB]; a.Waiting() != nil || b.Waiting() != nil || a.dir.Binding(grownKey) == nil {
			t.Fatalf("on disk %d a has {%v}, and waits for %v; b waits for %v", i, a.dir.Binding(grownKey), a.Waiting(), b.Waiting())
		}
	}
}

func TestAFounderThatGoesBackInACutCreatesNoSecondActor(t *testing.T) {
	s := growthStage{newStageOf(t, "a", 1), t}
	alone, old := s.cluster, s.copyDisk(dcA)
	s.growAndCreate()
	grown := s.cluster
	s.cluster, s.drops = alone, func(wire.Frame) bool { return true }
	s.run(2 * remote)
	s.restartOn(dcA, old)
	a := s.leaders[dcA]
	a.t.OnCopiedDisks = func() bool { return true }
	if s.run(2 * prologue); a.Waiting() == nil {
		t.Fatal("forked: a serves as the whole cluster")
	}
	s.cluster, s.drops = grown, nil
	a.Regroup(grown)
	if s.run(2 * prologue); a.Waiting() != nil || a.dir.Binding(grownKey).GetHome() != dcB {
		t.Fatalf("after the heal a has {%v}, and waits for %v", a.dir.Binding(grownKey), a.Waiting())
	}
}

// The guarantees state this limit. If nothing shows the disks to be a copy, the founder must do as in a cluster that never grew.
func TestAFounderOnAnExactImageServesAloneOnlyUntilTheHeal(t *testing.T) {
	s, heal := forkInACut(t, 2)
	alone := s.leaders[dcA].dir.Binding(grownKey)
	if alone == nil {
		t.Fatal("a lone datacenter does not serve after a power cut")
	}
	heal()
	if s.run(2 * prologue); s.leaders[dcA].dir.Binding(grownKey).GetId() != alone.Id {
		t.Fatal("what a confirmed alone is no longer on its disks")
	}
	s.wantFounderStopped()
}

// forkBeforeTheSecondVote has b learn grownKey from a, which then gets disks on which that key has another actor.
func forkBeforeTheSecondVote(t *testing.T, bServes bool) growthStage {
	s := growthStage{newStageOf(t, "a", 1), t}
	old := s.copyDisk(dcA)
	s.decideAlone()
	abandoned := s.copyDisk(dcA)
	s.restartOn(dcA, old)
	s.run(prologue)
	s.claim(dcA)
	s.run(time.Second)
	s.addWithNoVote(bServes)
	s.restartOn(dcA, abandoned)
	s.drops = nil
	s.run(2 * prologue)
	return s
}

// addWithNoVote lets b learn a's bindings, and drops the frames that would get it a vote.
func (s growthStage) addWithNoVote(serves bool) {
	var rejoining memory
	s.after(time.Second, func() { rejoining = s.copyDisk(dcB) })
	s.drops = func(f wire.Frame) bool {
		_, asks := f.Body.(*wire.Survey)
		return !asks && !answersASurvey(f)
	}
	if s.addDatacenter(); !serves {
		s.restartOn(dcB, rejoining)
	}
}

func TestAForkIsFoundBeforeTheSecondDatacenterVotes(t *testing.T) {
	for name, stops := range map[string]wire.DC{"once it has served": dcA, "while it rejoins": dcB} {
		t.Run(name, func(t *testing.T) {
			s := forkBeforeTheSecondVote(t, stops == dcA)
			if !s.leaders[stops].t.Progress.Forked || s.leaders[1-stops].t.Progress.Forked {
				t.Fatalf("forked: a has {%v}, and b has {%v}", s.leaders[dcA].dir.Binding(grownKey), s.leaders[dcB].dir.Binding(grownKey))
			}
			kept := s.leaders[1-stops].dir.Binding(grownKey)
			s.lead(t, stops, true)
			if s.awaitVoters(oldVoters); s.leaders[stops].dir.Binding(grownKey).GetId() != kept.Id {
				t.Fatalf("once it is emptied, it has {%v} and not {%v}", s.leaders[stops].dir.Binding(grownKey), kept)
			}
		})
	}
}

func TestAFounderRejoinsOnItsOwnPastBeforeTheSecondDatacenterVotes(t *testing.T) {
	for _, serves := range []bool{false, true} {
		s := growthStage{newStageOf(t, "a", 1), t}
		old := s.copyDisk(dcA)
		s.decideAlone()
		s.addWithNoVote(serves)
		s.restartOn(dcA, old)
		s.run(2 * prologue)
		s.restart(dcA)
		s.drops = nil
		if s.awaitVoters(oldVoters); s.leaders[dcA].dir.Binding(grownKey) == nil {
			t.Fatal("a has not learned back what it decided")
		}
	}
}

// addAndLoseSecond declares b lost before it has served.
func (s growthStage) addAndLoseSecond() {
	s.drops = answersASurvey
	s.addDatacenter()
	s.cut[dcB], s.drops = true, nil
	s.run(prologue)
	if _, err := s.leaders[dcA].dir.DeclareLost(dcB, 2); err != nil {
		s.Fatal(err)
	}
	s.run(time.Second)
}

// Those disks need nobody in order to rejoin, whatever the node's file lists.
func TestAFounderStopsOnDisksThatTakeTheSecondDatacenterForLost(t *testing.T) {
	s := growthStage{newStageOf(t, "a", 1), t}
	s.addAndLoseSecond()
	old := s.copyDisk(dcA)
	s.cut[dcB] = false
	s.lead(t, dcB, true)
	s.awaitVoters(oldVoters)
	s.run(time.Second)
	s.claim(dcB)
	s.run(time.Second)

	s.cut[dcA] = true
	s.run(2 * remote)
	s.restartOn(dcA, old)
	s.run(prologue)
	s.decideAlone()
	s.cut[dcA] = false
	s.wantFounderStopped()
}
