package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"berth.dev/berth/internal/cluster"
	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// The two sets have no member in common, and e is in neither.
var oldVoters, newVoters = quorum.Of(dcA, dcB), quorum.Of(dcC, dcD)

const grownKey = kind + "grown"

type growthStage struct {
	*stage
	*testing.T
}

func newStageOfTwoVoters(t *testing.T) growthStage {
	s := growthStage{newStageOf(t, fiveNames, 1), t}
	s.askForVoters(oldVoters)
	s.awaitVoters(oldVoters)
	s.run(time.Second)
	return s
}

func (s growthStage) askForVoters(voters quorum.Set) {
	v := s.leaders[dcA].dir.Voters
	if err := v.Change(voters, v.Record().Version); err != nil {
		s.Fatal(err)
	}
}

// changesWithin runs until some datacenter uses a set of voters alone.
func (s growthStage) changesWithin(limit time.Duration, voters quorum.Set) bool {
	for end := s.now + limit; s.now < end; s.run(tick) {
		if slices.ContainsFunc(s.leaders, func(l *Leader) bool { return cluster.VotersIn(l.dir.Voters.Record()) == quorum.Voters{Present: voters} }) {
			return true
		}
	}
	return false
}

func (s growthStage) awaitVoters(voters quorum.Set) {
	s.Helper()
	if !s.changesWithin(3*prologue, voters) {
		s.Fatalf("the voters are {%v}, and not %b", s.leaders[dcA].dir.Voters.Record(), voters)
	}
}

func (s growthStage) wantNoChange(though string) {
	s.Helper()
	if s.changesWithin(2*prologue, newVoters) {
		s.Fatalf("changed too soon: %s", though)
	}
}

func (s growthStage) claim(dc wire.DC) {
	l := s.leaders[dc]
	l.dir.Propose(&wire.Binding{Key: grownKey, Version: 1, Id: wire.NewID(l.t.Random), Home: dc, HomeLife: l.t.Life(dc)})
}

func (s growthStage) copyDisk(dc wire.DC) memory { return maps.Clone(s.leaders[dc].t.Reader.(memory)) }

func spreadsTheKey(f wire.Frame) bool {
	m, _ := f.Body.(*wire.Feed)
	return slices.ContainsFunc(m.GetBindings(), func(b *wire.Binding) bool { return b.Key == grownKey })
}

func answersASurvey(f wire.Frame) bool {
	_, page := f.Body.(*wire.Surveyed)
	return page
}

func TestADatacenterWithNoVoteCreatesInTwoRoundTrips(t *testing.T) {
	s := newStageOfTwoVoters(t)
	s.claim(dcE)
	if s.run(4*remote + 10*tick); s.leaders[dcE].dir.Binding(grownKey) == nil {
		t.Fatal("too slow: the claim is not decided")
	}
}

func TestOnlyVotersMakeAMajority(t *testing.T) {
	s := newStageOfTwoVoters(t)
	s.cut[dcB] = true
	s.claim(dcE)
	if s.run(2 * prologue); s.leaders[dcE].dir.Binding(grownKey) != nil {
		t.Fatal("four datacenters of five decided, with only one voter of two")
	}
}

func TestNewVotersHoldWhatTheOldDecidedAlone(t *testing.T) {
	s := newStageOfTwoVoters(t)
	s.drops = spreadsTheKey
	s.claim(dcA)
	s.run(3 * remote)
	s.askForVoters(newVoters)
	if s.awaitVoters(newVoters); s.leaders[dcC].dir.Binding(grownKey) == nil {
		t.Fatal("changed too soon: a new voter lacks a decision")
	}
}

func TestAChangeOfVotersWaitsForVersionsInFlight(t *testing.T) {
	s := newStageOfTwoVoters(t)
	s.drops = func(f wire.Frame) bool {
		m, _ := f.Body.(*wire.Consensus)
		return m.GetKey() == grownKey
	}
	s.claim(dcA)
	s.askForVoters(newVoters)
	s.wantNoChange("a version is in flight")
	s.drops = nil
	s.awaitVoters(newVoters)
}

func TestAChangeOfVotersWaitsForOlderMarks(t *testing.T) {
	s := newStageOfTwoVoters(t)
	s.leaders[dcE].dir.Mark(grownKey, func() {})
	s.askForVoters(newVoters)
	s.wantNoChange("a mark is older than the change")
	s.leaders[dcE].dir.Unmark(grownKey)
	s.awaitVoters(newVoters)
}

// e has passed the barrier of an earlier change.
func TestAChangeOfVotersWaitsForADatacenterThatNeverVotes(t *testing.T) {
	s := newStageOfTwoVoters(t)
	s.drops = func(f wire.Frame) bool { return answersASurvey(f) && f.To.DC() == dcE }
	s.askForVoters(newVoters)
	s.wantNoChange("e has not passed the barrier")

	s.cut[dcD] = true
	s.claim(dcA)
	if s.run(prologue); s.leaders[dcA].dir.Binding(grownKey) != nil {
		t.Fatal("the old voters decided alone during a change")
	}
	s.cut[dcD] = false
	s.run(time.Second)
	s.askForVoters(oldVoters)
	s.awaitVoters(oldVoters)
}

func TestABarrierStartsAgainAfterANewLife(t *testing.T) {
	s := newStageOfTwoVoters(t)
	answersOfB := 0
	s.drops = func(f wire.Frame) bool {
		if answersASurvey(f) && f.From.DC() == dcB && f.To.DC() == dcE {
			answersOfB++
		}
		return answersASurvey(f) && f.From.DC() == dcA && f.To.DC() == dcE
	}
	s.askForVoters(newVoters)
	s.wantNoChange("a has not answered e")
	before := answersOfB
	s.leadOn(t, dcA, s.copyDisk(dcA), true)
	if s.run(2 * time.Second); answersOfB == before {
		t.Fatal("kept an answer from before a may have lost data")
	}
}

// e's leader is frozen and deposed before a change, and thaws after it. The old voters' answers no longer mean anything.
func TestADeposedLeaderDoesNotReadFromOldVoters(t *testing.T) {
	s := newStageOfTwoVoters(t)
	frozen := s.leaders[dcE]
	s.leadOn(t, dcE, s.copyDisk(dcE), false)
	s.leaders[dcE].t.Elected++
	s.run(time.Second)
	s.askForVoters(newVoters)
	s.awaitVoters(newVoters)
	s.run(time.Second)
	s.drops = func(f wire.Frame) bool {
		_, feed := f.Body.(*wire.Feed)
		_, grant := f.Body.(*wire.Grant) // an answer to its successor would show it a beat that it lacks
		_, ballot := f.Body.(*wire.Consensus)
		return feed || grant || ballot && oldVoters.Has(f.To.DC())
	}
	s.claim(dcC)
	s.run(3 * remote)

	s.leaders[dcE], s.lastCommit[dcE] = frozen, s.now+time.Hour
	s.run(time.Second)
	frozen.dir.Resolve(&directory.Query{Key: grownKey, Need: directory.Authoritative, Expires: s.now + time.Second, Done: func(r directory.Result) {
		t.Errorf("stale read: the deposed leader answers %+v", r)
	}})
	s.run(time.Second)
}

// addDatacenter runs until the newcomer serves.
func (s growthStage) addDatacenter() {
	grown, dc := *s.cluster, wire.DC(len(s.leaders))
	grown.Datacenters = append(slices.Clone(grown.Datacenters),
		cluster.Datacenter{Name: string('a' + rune(dc)), Rank: int(dc), Added: true, NonVoting: true, Nodes: make([]cluster.Node, 1)})
	s.cluster, s.leaders, s.cut = &grown, append(s.leaders, nil), append(s.cut, false)
	for _, l := range s.leaders[:dc] {
		l.Regroup(s.cluster)
	}
	s.lead(s.T, dc, true)
	s.run(prologue)
}

func TestANewcomerReportsNoLossUnlessItWasAHome(t *testing.T) {
	s := growthStage{newStageOf(t, "a", 1), t}
	s.drops = func(f wire.Frame) bool { // so nobody hears a beat of b
		_, renew := f.Body.(*wire.Renew)
		return renew || spreadsTheKey(f) && f.From.DC() == dcB
	}
	s.addDatacenter()
	if b := s.leaders[dcB]; b.Waiting() != nil || b.Holding() || len(b.Losses().GetLosses()) > 0 {
		t.Fatalf("b waits (%v), or reports the losses %v", b.Waiting(), b.Losses())
	}
	s.claim(dcB)
	s.run(time.Second)

	// b is wiped, and gets past its first life before a can refuse that.
	s.cut[dcB] = true
	s.lead(t, dcB, true)
	s.run(time.Second)
	s.leadOn(t, dcB, s.copyDisk(dcB), true)
	s.cut[dcB] = false
	if s.run(prologue); s.leaders[dcB].Waiting() != nil || !s.leaders[dcB].Holding() {
		t.Fatalf("hidden loss: b holds no actor for a restore, and waits for %v", s.leaders[dcB].Waiting())
	}
}

func TestAFounderThatGoesBackToBeingAloneStopsAtTheHeal(t *testing.T) {
	s := growthStage{newStageOf(t, "a", 1), t}
	alone, old := s.cluster, s.copyDisk(dcA)
	s.addDatacenter()
	s.awaitVoters(oldVoters)
	s.run(time.Second)
	s.claim(dcB)
	s.run(time.Second)

	grown := s.cluster
	s.cluster, s.drops = alone, func(wire.Frame) bool { return true }
	s.run(2 * remote)
	s.leadOn(t, dcA, old, true)
	s.run(prologue)
	s.claim(dcA)
	s.run(time.Second)
	s.cluster, s.drops = grown, nil
	s.leaders[dcA].Regroup(grown)
	if s.run(2 * prologue); s.leaders[dcA].Waiting() == nil {
		t.Fatal("forked: a goes on with its own actor for the key")
	}
	s.lead(t, dcA, true)
	if s.run(2 * prologue); s.leaders[dcA].Waiting() != nil || s.leaders[dcA].dir.Binding(grownKey).Home != dcB {
		t.Fatalf("on empty disks a has {%v}, and waits for %v", s.leaders[dcA].dir.Binding(grownKey), s.leaders[dcA].Waiting())
	}
}

func TestALoneDatacenterTakesNoLifeThatAHostHasSeen(t *testing.T) {
	s := growthStage{newStageOf(t, "a", 1), t}
	s.wantNoLifeRepeated()
	s = growthStage{newStageOf(t, "a", 1), t}
	s.addAndLoseSecond()
	s.wantNoLifeRepeated()
}

func (s growthStage) wantNoLifeRepeated() {
	t, old := s.T, s.copyDisk(dcA)
	t.Helper()
	s.leadOn(t, dcA, s.copyDisk(dcA), true)
	s.run(prologue)
	s.save(s.wake("k"), "1", "")
	s.run(time.Second)
	forgotten := s.leaders[dcA].t.Life(dcA)
	s.leadOn(t, dcA, old, true)
	if s.run(prologue); s.leaders[dcA].Waiting() != nil || s.leaders[dcA].t.Life(dcA) <= forgotten {
		t.Fatalf("a life is repeated: a has life %d, and waits for %v", s.leaders[dcA].t.Life(dcA), s.leaders[dcA].Waiting())
	}
}

// The deposed leader answers a get-or-create from its own copy until its lease lapses.
func TestALoneDatacenterWaitsOutItsLastLeadersLease(t *testing.T) {
	s := growthStage{newStageOf(t, "a", 3), t}
	deposed, known := s.leaders[dcA], false
	s.leadOn(t, dcA, s.copyDisk(dcA), false)
	s.leaders[dcA].dir.Mark(grownKey, func() {
		if known, deposed.t.Now = true, s.now; deposed.t.Lease(2*time.Second) > 0 {
			t.Error("broken lease: a change may begin while the last leader takes its binding for current")
		}
	})
	if s.run(prologue); !known {
		t.Error("the change never begins")
	}
}
