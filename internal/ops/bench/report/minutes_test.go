package report

import (
	"testing"
	"time"

	"berth.dev/berth/internal/ops/bench/workload"
)

func TestMinutesLeaveOutTheWarmUpAndAnUnfinishedOne(t *testing.T) {
	m := minutes{start: 20 * time.Second}
	for second := range time.Duration(170) {
		m.add(workload.Op{Due: second * time.Second, Verb: workload.Call}, outcome{wait: second * 10 * time.Microsecond})
	}
	got := m.close(170 * time.Second)
	if len(got) != 2 || got[0].Ops != 60 || got[0].P99OverFloorMS != 0.79 || got[1].P99OverFloorMS != 1.39 {
		t.Fatalf("got %+v", got)
	}
}
