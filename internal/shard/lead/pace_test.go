package lead

import (
	"testing"
	"time"
)

func TestAPaceYieldsOnlyToAnUnusualWait(t *testing.T) {
	const ms = time.Millisecond
	var p Pace
	var now time.Duration
	run := func(length, wait time.Duration, paced bool) (stretched time.Duration) {
		for end := now + length; now < end; now += ms {
			if p.Observe(now, wait); paced {
				stretched = p.Stretch(ms)
			}
		}
		return stretched
	}
	run(time.Minute, 10*ms, false)
	for _, step := range []struct{ length, wait, want time.Duration }{
		{time.Second, 13 * ms, ms}, {time.Second, 30 * ms, maxStretch * ms}, {time.Minute, 30 * ms, maxStretch * ms}, {3 * time.Second, 10 * ms, ms},
	} {
		if got := run(step.length, step.wait, true); got != step.want {
			t.Errorf("after %v of waits of %v, a millisecond is stretched to %v, want %v", step.length, step.wait, got, step.want)
		}
	}
}
