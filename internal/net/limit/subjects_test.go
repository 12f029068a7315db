package limit

import (
	"strconv"
	"testing"
	"time"
)

func TestAFloodingSubjectIsHeldToItsRateAmongAnyNumberOfOthers(t *testing.T) {
	const rate, seconds, step = 100, 10, 100 * time.Microsecond
	var subjects Subjects
	flooder, allowed := Subject{Name: "mallory"}, 0
	for now := time.Hour; now < time.Hour+seconds*time.Second; now += step {
		if subjects.Allow(now, flooder, rate) {
			allowed++
		}
		if !subjects.Allow(now, Subject{Name: strconv.Itoa(int(now))}, rate) {
			t.Fatal("a subject's first request was refused")
		}
	}
	if allowed < rate*seconds || allowed > rate*(seconds+1)+1 {
		t.Errorf("%d requests were allowed in %d s, at a rate of %d", allowed, seconds, rate)
	}
	counts := subjects.Drain()
	if got := counts["mallory"]; len(counts) > subjectSets*subjectWays || got.Requests-got.Refusals != uint64(allowed) {
		t.Errorf("%d subjects are remembered, and the flooder has %+v", len(counts), got)
	}
	if again := subjects.Drain(); len(again) > 0 {
		t.Errorf("%d subjects were counted twice", len(again))
	}
}

func TestARequestThatCanWaitIsDelayed(t *testing.T) {
	var subjects Subjects
	var wait time.Duration
	for range 30 {
		wait = subjects.Reserve(time.Hour, Subject{Name: "mallory"}, 10)
	}
	if wait != 2*time.Second {
		t.Errorf("the 30th request at 10 a second waits %v, want 2s", wait)
	}
}
