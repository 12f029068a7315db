package report

import (
	"testing"
	"time"
)

func TestRecoveryEndsWithTheLastPeriodThatHasTooManyBadCalls(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		bad  func(at time.Duration) bool
		want time.Duration
	}{
		"none is bad":          {func(time.Duration) bool { return false }, 0},
		"ten in 10 s are none": {func(at time.Duration) bool { return at%time.Second == 0 }, 0},
		"an outage":            {func(at time.Duration) bool { return at <= 4000*ms }, 3990 * ms},
		"a relapse":            {func(at time.Duration) bool { return at <= 4000*ms || at > 30000*ms && at <= 30020*ms }, 30010 * ms},
		"for good":             {func(at time.Duration) bool { return at%(100*ms) == 0 }, 59900 * ms},
	} {
		var ends []callEnd
		for at := time.Duration(0); at < time.Minute; at += ms {
			ends = append(ends, callEnd{at, c.bad(at)})
		}
		if got := recoveredAt(ends); got != c.want {
			t.Errorf("%s: recovered at %v, want %v", name, got, c.want)
		}
	}
}
