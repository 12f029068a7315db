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
		for turn++; !w.Check(turn, step); {
			took += step
		}
		return took / time.Second
	}
	took := []time.Duration{hang(), hang(), hang()}
	for range patienceKept / step {
		if turn++; w.Check(turn, step) || w.Check(0, step) {
			t.Fatal("a leader whose turns end is taken for hung")
		}
	}
	if took = append(took, hang()); !slices.Equal(took, []time.Duration{1, 2, 4, 1}) {
		t.Fatalf("turns were taken for hung after %d s", took)
	}
}
