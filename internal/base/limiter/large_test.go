package limiter

import (
	"testing"
	"time"
)

func TestTheLargeLimitGrowsOnlyWhileTheNodesKeepUp(t *testing.T) {
	const mib = 1 << 20
	var (
		l   LargeLimit
		now time.Duration
	)
	// round fills the limit, has a ping lag so much, and checks how many calls there was room for.
	round := func(lag time.Duration, want int) {
		t.Helper()
		got := 0
		for l.Take(now, mib) {
			got++
		}
		if got != want {
			t.Fatalf("there was room for %d MiB, want %d", got, want)
		}
		l.Review(now+largeRound/2, lag)
		now += largeRound
		l.Review(now, 0)
		l.Release(got * mib)
	}
	round(time.Second, 4)
	round(0, 4)
	round(0, 4)
	round(0, 8)
	round(0, 16)
	round(maxLag, 32)
	round(0, 16)
	for range 4 { // a limit that has gone unused proves nothing
		now += largeRound
		l.Review(now, 0)
	}
	round(0, 4)
}
