package status

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAShardWithNoFigureCountsAsBehindAfterALoss(t *testing.T) {
	s := newScene()
	for _, line := range []string{"c down", "a lost c", "b lost c", "a standby lost:4", "b standby lost:4", "b1 deposed"} {
		s.apply(t, line)
	}
	got := Assemble(s.cluster, wire.NodeAddr(0, 0), time.UnixMilli(1_000_000), s.reports)
	if a, b := got.Named("a").Standby.LagSeconds, got.Named("b").Standby.LagSeconds; a != 0 || b < 1 {
		t.Fatalf("hidden lag: a shows %v s, and b %v s", a, b)
	}
}

func TestAShardBetweenLeadersIsNotUpToDate(t *testing.T) {
	for _, event := range []string{"b1 deposed", "b1 late", "b2 leads 0"} {
		s := newScene()
		for _, line := range []string{"a standby chosen:true datacenter:1", "b standby chosen:true", event} {
			s.apply(t, line)
		}
		got := Assemble(s.cluster, wire.NodeAddr(0, 0), time.UnixMilli(1_000_000), s.reports)
		if a, b := got.Named("a").Standby, got.Named("b").Standby; a.LagSeconds != 0 || a.UnknownShards != 0 || b.LagSeconds < 3 || b.UnknownShards != 1 {
			t.Errorf("hidden lag: after %q, a shows %+v, and b %+v", event, a, b)
		}
	}
}

func TestTheTimeOfACopyCoversActorsThatAreYetToMoveIntoAList(t *testing.T) {
	s := newScene()
	s.apply(t, "c down")
	for _, node := range s.named("a") {
		l := s.reports[node].Leaders[0]
		l.CopiedUntil = []uint64{0, 0, 9000}
		l.CopiedWithin = []*wire.CopiedWithin{{Datacenters: 0b011, CopiedUntil: []uint64{0, 0, 2000}}}
	}
	if until := Assemble(s.cluster, wire.NodeAddr(0, 0), time.UnixMilli(1_000_000), s.reports).Named("c").CopiedUntil.UnixMilli(); until != 2000 {
		t.Fatalf("wrong time: the copies are said to be complete up to %d", until)
	}
}
