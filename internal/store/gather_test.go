package store

import (
	"testing"
	"time"
)

func TestOnlyABusyLogWithNothingUrgentLeavesAGap(t *testing.T) {
	var g gatherer
	want := func(why string, now time.Duration, wait, alarm bool) {
		t.Helper()
		if w, a := g.holds(now); w != wait || a != alarm {
			t.Errorf("%s: it waits: %v; it sets an alarm: %v", why, w, a)
		}
	}
	want("quiet", 1, false, false)
	g.turns = busyTurns
	g.tick()
	want("busy", 1, true, true)
	want("asked again", 2, true, false)
	want("after the gap", syncGap, false, false)
	g.wrote(longestGap)
	want("the alarm of an earlier gap has rung", longestGap+1, true, true)
	g.urgent = true
	want("urgent", longestGap+1, false, false)
	g.wrote(2 * longestGap)
	g.tick()
	want("quiet again", 2*longestGap, false, false)
}
