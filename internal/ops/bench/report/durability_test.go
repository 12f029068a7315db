package report

import (
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
)

func TestAReplicatedWritesFloorHasATripToTheNearestDatacenter(t *testing.T) {
	floors := newFloors(Facts{RoundTrips: roundTrips, Workload: fiveDCs}, check.NewHistory(check.Run{}))
	op := &check.Op{Kind: check.Call, Origin: 0, Home: 2, Flags: check.Write | check.WantsReplicated}
	if got, want := floors.of(0, op), (75+40)*ms; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestLostWritesAreCountedAlthoughTheCountHasPassedThemAgain(t *testing.T) {
	var calls []*check.Op
	for i, count := range []uint32{1, 2, 3, 4, 2, 3, 4, 5} {
		at := time.Duration(i) * time.Second
		calls = append(calls, &check.Op{Sent: at, Answered: at + ms, Count: count, Flags: check.Write})
	}
	calls[0].Flags |= check.Replicated
	calls[1].Flags |= check.Replicated
	var lost LostWrites
	if lost.add(calls, 0); lost != (LostWrites{Local: 2, Replicated: 1}) {
		t.Errorf("got %+v", lost)
	}
}
