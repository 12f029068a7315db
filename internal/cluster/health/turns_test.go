package health

import (
	"slices"
	"testing"
	"time"
)

func TestATurnIsHungSoonAtFirstAndLaterEachTime(t *testing.T) {
	var w TurnWatch
	turn := uint64(0)
	hang := func() (took time.Duration) {
		for turn++; !w.Check(turn, false, step); {
			took += step
		}
		return took / time.Second
	}
	took := []time.Duration{hang(), hang(), hang()}
	for range patienceKept / step {
		if turn++; w.Check(turn, false, step) || w.Check(0, false, step) {
			t.Fatal("a leader whose turns end is taken for hung")
		}
	}
	if took = append(took, hang()); !slices.Equal(took, []time.Duration{1, 2, 4, 1}) {
		t.Fatalf("turns were taken for hung after %d s", took)
	}
}

func TestATermsFirstTurnMayTakeLonger(t *testing.T) {
	var w TurnWatch
	var took time.Duration
	for !w.Check(1, true, step) {
		took += step
	}
	if took != openingPatience {
		t.Fatalf("a first turn was taken for hung after %v", took)
	}
}
