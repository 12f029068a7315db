package shard

import (
	"testing"
	"time"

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
