package sim

import (
	"testing"

	"berth.dev/berth/internal/knownbug"
)

// About one of these seeds in six shows the bug. Only the surge without faults is run.
func TestASurgeWithAlarmsKeepsItsThroughput(t *testing.T) {
	knownbug.Expect(t, "alarms-deepen-overload")
	for n := uint64(14); n < 114; n++ {
		w := newWorld(surgeSeeds+alarmSeeds+n, nil)
		w.alarms.on = true
		if problem := firstSurge(w); problem != "" {
			t.Fatalf("seed %d with alarms: %s", surgeSeeds+alarmSeeds+n, problem)
		}
	}
}

func firstSurge(w *world) (problem violation) {
	defer func() {
		if cause := recover(); cause != nil {
			problem = cause.(violation)
		}
	}()
	w.found()
	w.runFor(warmUp)
	w.runSurge()
	return ""
}
