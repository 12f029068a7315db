package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/shard/directory"
	"berth.dev/berth/internal/wire"
)

// C has the last write, and the standby an older one. A comes back, no longer has the actor, and takes C's name back.
func TestANameThatIsTakenBackStillCountsForAnActorThatHasFailedOver(t *testing.T) {
	s := newFailoverStage(t)
	standby := s.standbyOf(dcA)
	withheld := func(f wire.Frame) bool {
		deltas, _ := f.Body.(*wire.Deltas)
		_, found := f.Body.(*wire.FoundCopy)
		return found || len(deltas.GetDeltas()) > 0 && f.To.DC() == standby
	}
	s.drops = func(f wire.Frame) bool { _, deltas := f.Body.(*wire.Deltas); return deltas && f.To.DC() == standby }
	s.put("two")
	confirmed := false
	s.leaders[dcA].home.Replicated.Standby.Await(s.latest(), func(copied bool) { confirmed = copied })
	s.run(2 * time.Second)
	s.adoptWithoutRecovery(dcC)
	s.run(time.Second)
	s.cut[dcA], s.drops = false, withheld
	if s.run(8 * time.Second); !confirmed || s.leaders[dcD].dir.Failover.Holders(dcA).Has(dcC) {
		t.Fatalf("the story needs C's copy to count, and its name to be taken back: %v", confirmed)
	}
	s.cut[dcA], s.cut[dcC] = true, true
	s.run(4 * time.Second)
	s.drops = nil
	s.tryCall(s.latest().Home, savedKey)
	s.run(3 * time.Second)
	s.cut[dcA], s.cut[dcC] = false, false
	s.run(3 * time.Second)
	s.wantRunning("two")
}

func TestAFormerHomeThatIsBackStandsInForItsStandby(t *testing.T) {
	s := newFailoverStage(t)
	standby := s.standbyOf(dcA)
	s.adoptWithoutRecovery(standby)
	s.cut[dcA], s.cut[standby] = false, true
	s.run(4 * time.Second)
	s.drops = nil
	s.run(3 * time.Second)
	s.wantRunning("one")
}

// leavesAAndC reports whether a frame is between one of those two and any other.
func leavesAAndC(f wire.Frame) bool {
	apart := func(dc wire.DC) bool { return dc == dcA || dc == dcC }
	return apart(f.From.DC()) != apart(f.To.DC())
}

func aboutLeases(f wire.Frame) bool {
	switch f.Body.(type) {
	case *wire.Renew, *wire.Grant:
		return true
	}
	return false
}

func aboutTheEnding(f wire.Frame) bool {
	switch m := f.Body.(type) {
	case *wire.Consensus:
		return m.Key == "/failover/0"
	case *wire.Decided:
		return m.Binding.Failover != nil
	}
	return false
}

// wantNoConfirmation requires that A, which has yet to hear of the adoption, does not confirm the state that it has.
func (s *failoverStage) wantNoConfirmation() {
	s.Helper()
	s.run(2 * time.Second)
	b, confirmed := s.leaders[dcA].dir.Binding(savedKey), false
	if b.Home != dcA {
		s.Fatal("the story needs A to take the actor for its own")
	}
	s.leaders[dcA].home.Replicated.Standby.Await(b, func(copied bool) { confirmed = copied })
	if s.run(3 * time.Second); confirmed {
		s.Fatalf("not replicated: A confirms a write, and the actor has gone on without it in datacenter %d", s.latest().Home)
	}
}

// A and C are cut off together, so C takes the last write and cannot be named. The first that A then hears of the others is their Grants.
func TestAHolderThatIsNamedAfterAFailoverCountsForNothing(t *testing.T) {
	s := newFailoverStage(t)
	s.drops = leavesAAndC
	s.put("two")
	s.run(5 * time.Second)
	s.wantRunning("one")
	s.drops = func(f wire.Frame) bool { return leavesAAndC(f) && !aboutLeases(f) }
	s.wantNoConfirmation()
}

// Here A also hears of the ending, and is granted its next lease.
func TestANameThatComesWithTheNextLeaseCountsForNothing(t *testing.T) {
	s := newFailoverStage(t)
	s.drops = leavesAAndC
	s.put("two")
	s.leaders[dcA].home.Replicated.Standby.Await(s.latest(), func(bool) {})
	s.run(5 * time.Second)
	s.wantRunning("one")
	s.drops = func(f wire.Frame) bool { return leavesAAndC(f) && !aboutLeases(f) && !aboutTheEnding(f) }
	s.wantNoConfirmation()
}

// C saves its own name, ends the lease with B and D, and is cut off. E answers the search, and is the first of the others to hear A again.
func TestWhoeverHasAnsweredASearchGrantsNoMoreThoughItHasMissedTheEnding(t *testing.T) {
	s := newFailoverStage(t)
	touchesA := func(f wire.Frame) bool { return f.From.DC() == dcA || f.To.DC() == dcA }
	s.drops = func(f wire.Frame) bool { return touchesA(f) && leavesAAndC(f) }
	s.put("two")
	s.leaders[dcA].home.Replicated.Standby.Await(s.latest(), func(bool) {})
	s.run(time.Second)
	hidden := func(f wire.Frame) bool {
		_, feed := f.Body.(*wire.Feed)
		return f.To.DC() == dcE && (feed || aboutTheEnding(f))
	}
	s.cut[dcA], s.drops = true, func(f wire.Frame) bool {
		_, renew := f.Body.(*wire.Renew)
		return hidden(f) || renew && f.To.DC() == dcE // or E would hear of the others' suspicions, and propose the end too
	}
	s.awaitEnding(5 * time.Second)
	s.cut[dcC], s.drops = true, hidden
	s.run(4 * time.Second)
	s.wantRunning("one")

	s.cut[dcA], s.cut[dcC], s.drops = false, false, func(f wire.Frame) bool {
		_, deltas := f.Body.(*wire.Deltas)
		_, ack := f.Body.(*wire.DeltasAck)
		if touchesA(f) {
			return !aboutLeases(f) && (leavesAAndC(f) || !deltas && !ack)
		}
		return leavesAAndC(f) || hidden(f)
	}
	if s.wantNoConfirmation(); s.leaders[dcE].dir.Failover.Endings() != 0 || s.leaders[dcE].dir.InFlight("/failover/0") {
		t.Fatal("the story needs E to miss the ending")
	}
}

// A hears of an adoption while, by its own clock, it holds the lease. E has that actor's last write, and the standby all the rest.
func TestAHomeWhoseClockHasStoodStillTakesNoNameBack(t *testing.T) {
	s := newFailoverStage(t)
	b, a := s.latest(), s.leaders[dcA].dir
	s.withholdCopies()
	s.put("two")
	a.Failover.Name(b, dcE, func(bool) {})
	s.run(time.Second)

	adopted := directory.Successor(b)
	adopted.Home, adopted.Generation = dcD, directory.GenerationFloor(b, 1)
	adopted.Adoption = &wire.Adoption{Home: dcA, FirstLife: 1, FailoverLease: b.FailoverLease, Undeclared: true}
	s.drops = func(f wire.Frame) bool { // so the others' Grants stand in for the time that has not passed
		_, deltas := f.Body.(*wire.Deltas)
		return f.From.DC() == dcA && !deltas && !aboutLeases(f)
	}
	a.Learn(adopted)
	if s.run(8 * time.Second); !s.leaders[dcD].dir.Failover.HoldersFor(savedKey, adopted.Adoption).Has(dcE) {
		t.Fatal("its name is taken back too soon")
	}
}

// C has the last write, and the standby an older one. A is declared lost, and its replacement takes a name of its own back.
func TestAReplacementTakesBackNoNameThatTheLostHomeGave(t *testing.T) {
	s := newFailoverStage(t)
	standby := s.standbyOf(dcA)
	s.drops = func(f wire.Frame) bool { _, deltas := f.Body.(*wire.Deltas); return deltas && f.To.DC() == standby }
	s.put("two")
	confirmed := false
	s.leaders[dcA].home.Replicated.Standby.Await(s.latest(), func(copied bool) { confirmed = copied })
	s.run(2 * time.Second)

	s.cut[dcC], s.drops = true, func(f wire.Frame) bool { _, found := f.Body.(*wire.FoundCopy); return found }
	s.destroyDatacenter(dcA, prologue)
	s.tryCall(dcD, savedKey)
	s.cut[dcA], s.cut[dcC] = false, false
	s.lead(t, dcA, true)
	s.run(2 * prologue)
	s.deployAll(true)
	s.leaders[dcA].dir.Failover.Name(new(wire.Binding), dcE, func(bool) {})
	if s.run(2 * prologue); !confirmed || s.endedLeases() > 0 || s.leaders[dcD].dir.Failover.Holders(dcA).Has(dcE) {
		t.Fatalf("the story needs C's copy to count, no lease to end, and E's name to be taken back: %v, %d", confirmed, s.endedLeases())
	}

	s.cut[dcC] = true
	s.run(4 * time.Second)
	s.drops = nil
	s.tryCall(s.latest().Home, savedKey)
	s.run(3 * time.Second)
	s.cut[dcC] = false
	s.run(3 * time.Second)
	s.wantRunning("two")
}
