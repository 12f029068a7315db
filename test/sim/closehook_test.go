package sim

import (
	"testing"
	"time"
)

// playSlowCloseHooks runs seeds without faults in which a close hook has one second, and needs the given time.
// It returns how many runs of a hook saved nothing, and how many saved their writes.
func playSlowCloseHooks(t *testing.T, takes time.Duration) (overran, saved int) {
	t.Helper()
	for seed := range uint64(3) {
		w := newWorld(SocketSeeds+seed, nil)
		p := &w.plan
		p.callTimeout, p.closeHookDelay, p.length, p.faultGap = time.Second, takes, 3*time.Second, time.Hour
		if err := w.play(); err != nil {
			t.Fatal(err)
		}
		for _, d := range w.deeds {
			if d.kind == buried && d.saved {
				saved++
			} else if d.kind == buried {
				overran++
			}
		}
	}
	return overran, saved
}

func TestACloseHookThatOverrunsHasStillRun(t *testing.T) {
	overran, saved := playSlowCloseHooks(t, 1100*time.Millisecond)
	if overran == 0 || saved > 0 {
		t.Errorf("%d close hooks overran, and %d saved their writes", overran, saved)
	}
}

func TestACloseHookWithinItsLimitIsSaved(t *testing.T) {
	overran, saved := playSlowCloseHooks(t, 900*time.Millisecond)
	if overran > 0 || saved == 0 {
		t.Errorf("%d close hooks overran, and %d saved their writes", overran, saved)
	}
}
