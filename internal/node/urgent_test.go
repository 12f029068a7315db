package node

import (
	"testing"
	"time"
)

func TestOthersAreWokenOnlyWhileUrgentFramesAreRare(t *testing.T) {
	var w wakeUps
	var now time.Duration
	allowed := func(frames int, spacing time.Duration) (n int) {
		for range frames {
			now += spacing
			if w.allow(now) {
				n++
			}
		}
		return n
	}
	if n := allowed(1000, time.Millisecond); n != 1000 {
		t.Errorf("%d of 1,000 rare frames were allowed", n)
	}
	if n := allowed(10_000, 100*time.Microsecond); n > 150 {
		t.Errorf("%d frames of a flood were allowed", n)
	}
	if n := allowed(1000, time.Millisecond); n < 850 {
		t.Errorf("only %d of 1,000 were allowed after the flood", n)
	}
}
