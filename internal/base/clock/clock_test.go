package clock

import "testing"

func TestNowNeverGoesBack(t *testing.T) {
	last := Now()
	for range 100_000 {
		now := Now()
		if now < last {
			t.Fatalf("went from %v to %v", last, now)
		}
		last = now
	}
}
