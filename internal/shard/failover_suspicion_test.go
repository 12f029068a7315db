package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

// A gets its lease back in the moment in which the others agree that it has been without one for too long. None of them has voted.
func TestASuspicionThatEndsBeforeAnyVoteCostsNoLease(t *testing.T) {
	const suspectLeaseless = 6 * time.Second
	s := newFailoverStage(t)
	heldAt, suspected := s.now, false
	s.drops = func(f wire.Frame) bool {
		renew, _ := f.Body.(*wire.Renew)
		if f.From.DC() == dcA && renew.GetFailover().GetHeld() {
			heldAt = s.now
		}
		suspected = suspected || renew.GetFailover().GetSuspects() != 0
		_, grant := f.Body.(*wire.Grant)
		return grant && f.To.DC() == dcA && s.now < heldAt+suspectLeaseless && !suspected
	}
	for giveUp := s.now + 2*suspectLeaseless; !suspected; s.run(remote) {
		if s.now > giveUp {
			t.Fatal("the story needs A to be suspected")
		}
	}
	s.run(2 * remote)
	for began := s.now; s.now < began+10*time.Second; s.run(remote) {
		if s.leaders[dcA].dir.Failover.Held() != 1 {
			t.Fatalf("needless pause: A has no lease %v after it got one again", s.now-began)
		}
	}
}
