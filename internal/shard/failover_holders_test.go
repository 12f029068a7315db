package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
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

// A and C are cut off together, so C takes the last write and cannot be named. The first that A then hears of the others is their Grants.
func TestAHolderThatIsNamedAfterAFailoverCountsForNothing(t *testing.T) {
	knownbug.Expect(t, "late-name-confirms-a-write")
	s := newFailoverStage(t)
	b := s.latest()
	apart := func(dc wire.DC) bool { return dc == dcA || dc == dcC }
	crosses := func(f wire.Frame) bool { return apart(f.From.DC()) != apart(f.To.DC()) }
	s.drops = crosses
	s.put("two")
	s.run(5 * time.Second)
	home := s.leaders[dcB].dir.Binding(savedKey).Home
	s.wantRunning("one")
	s.drops = func(f wire.Frame) bool {
		switch f.Body.(type) {
		case *wire.Renew, *wire.Grant:
			return false
		}
		return crosses(f)
	}
	s.run(2 * time.Second)
	confirmed := false
	s.leaders[dcA].home.Replicated.Standby.Await(b, func(copied bool) { confirmed = copied })
	if s.run(3 * time.Second); confirmed {
		t.Fatalf("not replicated: A confirms a write, and the actor has gone on without it in datacenter %d", home)
	}
}
