package node

import (
	"testing"
	"time"
)

func TestOnlyTheRoundsOfAnIdleLogAreGathered(t *testing.T) {
	var gate syncGate
	for _, step := range []struct {
		why       string
		now, want time.Duration // in milliseconds
	}{
		{"the node's own entries wait", 1000, 1003},
		{"a peer's join them", 1002, 1003},
		{"a late peer's do not wait", 1010, 1010},
		{"the log is still idle after those", 1250, 1253},
		{"a caller's write does not wait", 1300, 1300},
		{"nor does the round after it", 1500, 1500},
		{"nor a later write in that round", 1501, 1501},
		{"the log is idle again", 1751, 1753},
	} {
		if got := gate.holdUntil(step.now * time.Millisecond); got != step.want*time.Millisecond {
			t.Errorf("%s: a sync at %d ms starts at %v, want %d ms", step.why, step.now, got, step.want)
		}
	}
}
