package host

import (
	"testing"
	"time"

	"berth.dev/berth/internal/wire"
)

func TestAScheduleOutlastsAnHourOfPastAnswers(t *testing.T) {
	change := time.Date(2027, 11, 7, 6, 0, 0, 0, time.UTC)
	s := Schedule{Next: func(after time.Time) time.Time {
		if since := after.Sub(change); since >= 0 && since < time.Hour {
			after = after.Add(-time.Hour)
		}
		return after.Truncate(15 * time.Minute).Add(15 * time.Minute)
	}}
	want := change.Add(75 * time.Minute)
	if next, err := s.OnRun(change, change); err != nil || !next.At.Equal(want) {
		t.Errorf("a run is followed by %v, %v", next, err)
	}
	if next, err := s.OnWake(change, nil); err != nil || !next.At.Equal(want) {
		t.Errorf("a new actor gets %v, %v", next, err)
	}

	s.Next = func(after time.Time) time.Time { return after }
	if _, err := s.After(change); err == nil {
		t.Error("a function that never advances is accepted")
	}
	if next, err := s.OnWake(change, &wire.Alarm{At: wire.Millis(want)}); next != nil || err != nil {
		t.Errorf("it gives %v, %v to an actor whose alarm is set", next, err)
	}
}
