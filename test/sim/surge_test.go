package sim

import (
	"testing"

	"berth.dev/berth/test/knownbug"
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

// withManySaves runs worlds in which a write takes about as many Saves as one of 4 to 20 MiB really does.
func withManySaves(t *testing.T, run func(*world) violation) {
	for _, seed := range []uint64{2251937252638723, 299770988638909322, 156429855747901792} {
		w := newWorld(seed, nil)
		w.lazy.journalPart = 1 << 10
		w.surge.callCost = 4 * serviceTime // measured: 29 to 35 ms
		if problem := run(w); problem != "" {
			t.Fatalf("seed %d: %s", seed, problem)
		}
	}
}

func TestASurgeOfWritesThatEachTakeManySavesTimesNothingOut(t *testing.T) {
	knownbug.Expect(t, "large-writes-outlast-a-surge", "in a surge, operation")
	withManySaves(t, firstSurge)
}

// If this failed, the test above would blame the surge for a load that is too much by itself.
func TestALightLoadOfWritesThatEachTakeManySavesIsServed(t *testing.T) {
	t.Parallel()
	withManySaves(t, func(w *world) violation {
		return afterWarmUp(w, func() {
			w.prepareSurge()
			w.finishJournals()
			w.runLightLoad(w.surge.callCost)
		})
	})
}

// The burst is that of the calls that wake the actors.
func TestALightLoadIsServedSoonAfterABurstOfJournals(t *testing.T) {
	knownbug.Expect(t, "journals-outlast-a-burst", "after a surge, operation")
	withManySaves(t, func(w *world) violation {
		return afterWarmUp(w, func() {
			w.prepareSurge()
			w.runLightLoad(w.surge.callCost)
		})
	})
}

// finishJournals lets the calls that woke the actors finish their Saves. Half of each one's follow its answer,
// and on a slow node those of 200 calls would be a surge.
func (w *world) finishJournals() {
	w.surge.slow = false
	w.runFor(surgeRecovery)
	w.surge.slow = true
}

func firstSurge(w *world) violation { return afterWarmUp(w, w.runSurge) }

func afterWarmUp(w *world, run func()) (problem violation) {
	defer func() {
		if cause := recover(); cause != nil {
			problem = cause.(violation)
		}
	}()
	w.found()
	w.runFor(warmUp)
	run()
	return ""
}
