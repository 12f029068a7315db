package loop

import "testing"

func TestTheBeatIsKeptOnlyWhereItSlowsNobody(t *testing.T) {
	var tempo tempo
	batches := false
	for _, traffic := range []struct { // one after another
		name          string
		with, without int64
		wantBeat      bool
	}{
		{"light", busyFrames / 2, busyFrames / 2, false},
		{"at its own rate", 1000, 1000, true},
		{"from callers who wait", 1000, 5000, false},
		{"at its own rate again", 5000, 5200, true},
		{"from one caller who waits", 30, 500, false},
		{"none", 0, 0, false},
	} {
		const windows = 10 * trialEvery
		right := 0
		for range windows {
			frames := traffic.without
			if batches {
				frames = traffic.with
			}
			if batches = tempo.next(frames); batches == traffic.wantBeat {
				right++
			}
		}
		if right < windows*85/100 {
			t.Errorf("traffic %s: only %d windows of %d had the right pace", traffic.name, right, windows)
		}
	}
}
