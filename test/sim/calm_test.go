package sim

import (
	"cmp"
	"testing"
	"time"
)

const repeatedAttempt = "repeated an unanswered attempt"

// A gateway repeats an attempt after a second of silence. With no fault, that is a stall which Berth itself has caused.
func TestNoAttemptGoesUnansweredWithoutAFault(t *testing.T) {
	t.Parallel()
	for seed := *first; seed < *first+cmp.Or(*count, 100); seed++ {
		w := newWorld(seed, nil)
		p := &w.plan
		p.faultGap, p.quickHandlers, p.impatient, p.commitTime, p.opGap = 1000*time.Hour, true, false, time.Millisecond, 60*time.Millisecond
		p.bigState, p.bigSurvey = false, false
		w.found()
		w.runFor(10 * time.Second) // until a new cluster's first leases have been granted
		w.turmoil = true
		w.offerWork()
		w.runFor(p.length)
		if n := w.notes[repeatedAttempt]; n > 0 {
			t.Errorf("seed %d: %d attempts were repeated: %v", seed, n, p)
		}
	}
}
