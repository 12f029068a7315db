package store

import (
	"testing"
	"time"
)

// Each round, the sender fills its window, and a round trip later hears that all of it has come.
func TestTheWindowGrowsOnALongPath(t *testing.T) {
	const floor, wanted, trip = 1 << 20, 8 << 20, 2 * linkDelay
	var f flow
	for now := trip; now < 3*time.Second; now += trip {
		f.sent++
		f.trip.sent(now-trip, f.sent)
		f.sent += min(max(floor, f.window), wanted)
		if f.hear(now, flowReport{received: f.sent}); now%tickInterval == 0 {
			f.tick()
		}
	}
	if f.window < wanted || f.window > 2*wanted {
		t.Errorf("the window is %d bytes, for %d in each round trip", f.window, wanted)
	}
}
