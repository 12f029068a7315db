package shard

import (
	"testing"
	"time"

	"berth.dev/berth/internal/cluster/quorum"
	"berth.dev/berth/internal/wire"
)

func TestARecoveryDoesNotWaitForAnEvacuatedDatacenter(t *testing.T) {
	s := newCopiedStage(t, 1)
	s.cut[s.evacuateStandby()] = true
	s.destroyDatacenter(dcA, receiptsExpire)
	s.wantServedWithin(10 * time.Second)
	s.wantPages(1, 1)
}

// The adopter has missed the end of the evacuation, and the only copy of the last write is in the datacenter that it takes for vacant.
func TestARecoveryWaitsForADatacenterWhoseEvacuationWasCancelled(t *testing.T) {
	s := newCopiedStage(t, 1)
	evacuated := s.evacuateStandby()
	adopter := s.standbyOf(dcA)
	s.cut[adopter], s.leaders[dcA].t.StandbyTimeout = true, 20*time.Second
	version := s.leaders[dcA].dir.Closure.Record().Version
	s.send(wire.Frame{From: wire.NodeAddr(dcA, gatewayNode), To: wire.LeaderAddr(dcA), Body: &wire.Evacuate{Open: 1 << evacuated, Version: version}})
	s.run(time.Minute)
	s.write(s.call(dcA), 2, 1)
	if s.run(copyTime); s.standbyOf(dcA) != evacuated {
		t.Fatal("it is not the standby again")
	}
	s.cut[dcA], s.cut[evacuated] = true, true
	s.run(receiptsExpire)
	s.cut[adopter] = false
	s.drops = func(f wire.Frame) bool { // these may be slow to bring the decision
		_, survey := f.Body.(*wire.Surveyed)
		_, feed := f.Body.(*wire.Feed)
		return (survey || feed) && f.To.DC() == adopter
	}
	s.destroyDatacenter(dcA, prologue)
	s.run(20 * time.Second)
	if answer := s.tryCall(s.tryCall(adopter, savedKey).Binding.Home, savedKey); answer.Host != 0 {
		t.Fatal("it was recovered without its newest copy")
	}
	s.cut[evacuated], s.drops = false, nil
	s.run(20 * time.Second)
	s.wantPages(2, 1)
}

func TestAVacantDatacenterTakesCopiesOnlyOnceTheOthersKnow(t *testing.T) {
	s := &backupStage{stage: newStage(t, 3), T: t}
	s.onRing = func(*host, *wire.Ring) {}
	s.setStandby(true)
	s.write(s.call(dcA), 1, 1)
	s.run(copyTime)
	evacuated := s.evacuateStandby()
	if s.leaders[dcA].dir.Closure.Vacant() != quorum.Of(evacuated) {
		t.Fatalf("the record is {%v}", s.leaders[dcA].dir.Closure.Record())
	}
	s.homeEvery(tick, func() {
		if l := s.leaders[evacuated]; l.holder.HasCopy(savedKey) && l.dir.Closure.Vacant() != 0 {
			t.Fatal("a vacant datacenter has a copy")
		}
	})
	s.destroyDatacenter(s.standbyOf(dcA), prologue)
	if s.run(20 * time.Second); !s.leaders[evacuated].holder.HasCopy(savedKey) {
		t.Fatal("the state has only one copy")
	}
}
