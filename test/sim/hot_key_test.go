package sim

import (
	"testing"
	"time"

	"berth.dev/berth/internal/ops/check"
	"berth.dev/berth/internal/wire"
)

func TestNothingFailsThoughOneKeyIsMovedManyTimesASecond(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(growthSeeds+seed, nil)
		p := &w.plan
		p.faults, p.faultGap, p.quickHandlers, p.impatient, p.commitTime, p.opGap = nil, 1000*time.Hour, true, false, time.Millisecond, 20*time.Millisecond
		p.bigState, p.bigSurvey, p.callTimeout, p.keys = false, false, wire.MaxTimeout, 1
		w.found()
		w.runFor(10 * time.Second) // until a new cluster's first leases have been granted
		w.turmoil = true
		w.offerWork()
		w.runFor(30 * time.Second)
		for _, op := range w.ops {
			if op.Answered != 0 && op.Failed() && (op.Code == check.Timeout || op.Code == check.Unavailable) {
				t.Fatalf("seed %d: with no fault, a %v failed with %v", seed, op.Kind, op.Code)
			}
		}
	}
}
