package standby

import (
	"testing"
	"time"
)

func TestOnlyACutPutsOffABacklogsDeadline(t *testing.T) {
	var d deadline
	now := time.Hour
	dueAfter := func(cut time.Duration) time.Duration {
		for end := now + cut; now < end; now += sendEvery {
			d.review(now, false, true)
		}
		began := now
		for d.review(now, true, true); d.debt(now) < 1; d.review(now, true, true) {
			now += sendEvery
		}
		d.review(now, true, false)
		return now - began
	}
	for _, test := range []struct{ cut, want time.Duration }{{0, soonestDue}, {90 * time.Second, 3 * time.Minute}, {time.Second, soonestDue}, {time.Hour, latestDue}} {
		if got := dueAfter(test.cut); got < test.want || got > test.want+2*sendEvery {
			t.Errorf("after a cut of %v a backlog is overdue in %v, want %v", test.cut, got, test.want)
		}
	}
}
