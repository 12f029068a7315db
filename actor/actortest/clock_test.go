package actortest

import (
	"slices"
	"testing"
	"time"

	"berth.dev/berth/actor"
)

// The actor wakes just after a run, on a host whose clock has yet to reach the time of that run.
func TestAScheduleDoesNotRunAgainOnAClockThatIsBehind(t *testing.T) {
	one := time.Date(2000, 1, 1, 1, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		next func(time.Time) time.Time
		want []string
	}{
		"on the hour": {func(after time.Time) time.Time { return after.Truncate(time.Hour).Add(time.Hour) }, []string{"01:00:00", "02:00:00"}},
		"an interval": {actor.Every(time.Hour), []string{"01:00:00", "02:00:00"}},
		"only once": {func(after time.Time) (next time.Time) {
			if after.Before(one) {
				next = one
			}
			return next
		}, []string{"01:00:00"}},
	} {
		t.Run(name, func(t *testing.T) {
			var runs []string
			h := NewHost(actor.Spec[int]{
				Name:    "bill",
				Methods: actor.Methods[int]{"wake": func(*actor.Context, *int, []byte) ([]byte, error) { return nil, nil }},
				Schedules: actor.Schedules[int]{"charge": {Next: c.next, Run: func(_ *actor.Context, _ *int, at time.Time) error {
					runs = append(runs, at.UTC().Format(time.TimeOnly))
					return nil
				}}},
			})
			defer h.Close()
			bill := h.Actor("bill", "k")
			wake := func() {
				bill.Sleep()
				if _, err := bill.Call("wake", nil); err != nil {
					t.Fatal(err)
				}
			}
			wake()
			h.Advance(time.Hour)
			h.mu.Lock()
			h.wall = h.wall.Add(-time.Second)
			h.mu.Unlock()
			wake()
			if h.Advance(90 * time.Minute); !slices.Equal(runs, c.want) {
				t.Errorf("it ran for %v, want %v", runs, c.want)
			}
		})
	}
}
