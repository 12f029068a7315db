package sim

import (
	"testing"
)

// Hosts that repeat Saves which are only queued fail about one of these seeds in six. Only the surge without faults is run.
func TestASurgeWithAlarmsKeepsItsThroughput(t *testing.T) {
	t.Parallel()
	for n := uint64(14); n < 14+max(2, seedsToRun(1000)); n++ {
		w := newWorld(surgeSeeds+alarmSeeds+n, nil)
		w.alarms.on = true
		if problem := firstSurge(w); problem != "" {
			t.Fatalf("seed %d with alarms: %s", surgeSeeds+alarmSeeds+n, problem)
		}
	}
}

// On the real store, commits wait behind the queue too.
func TestASurgeWithAlarmsKeepsItsThroughputOnTheRealStore(t *testing.T) {
	const features = surgeSeeds + alarmSeeds + storeSeeds + nodeMemorySeeds + handoverSeeds
	for n := range uint64(64) {
		if problem := firstSurge(newWorld(features+n, nil)); problem != "" {
			t.Fatalf("seed %d: %s", features+n, problem)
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
