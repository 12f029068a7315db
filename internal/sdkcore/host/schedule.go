package host

import (
	"fmt"
	"strconv"
	"time"

	"berth.dev/berth/internal/wire"
)

// SchedulePrefix starts the name of a schedule's alarm, in both SDKs. The alarm with only this as its name does nothing but wake its actor.
const SchedulePrefix = "$schedule:"

// afterLastRun is the time of the alarm of a schedule that has had its last run. The alarm stays for the sake of its payload.
var afterLastRun = time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)

// Schedule works out the times of an alarm that is set again with the writes of each of its runs.
// It calls the program's own code, so a handler uses it, and never a Shard.
type Schedule struct {
	Name string
	// Next returns the first time to run that is later than after, or the zero time if there is none.
	Next func(after time.Time) time.Time
}

// After calls Next, and refuses a time that would have the alarm ring for ever.
func (s Schedule) After(after time.Time) (time.Time, error) {
	next := s.Next(after)
	if !next.IsZero() && !next.After(after) {
		return next, fmt.Errorf("the schedule %q gives %v as its next time after %v", s.Name, next, after)
	}
	return next, nil
}

// OnWake takes the alarm's time, which is zero if it is missing, and its payload. It returns when to set it for, with that same
// payload, if it is missing or is later than a deploy now wants it. Otherwise it returns the zero time.
func (s Schedule) OnWake(now, setFor time.Time, payload []byte) (time.Time, error) {
	// The payload is when the last run was due. A clock that is behind would otherwise ask for that run again.
	if ran, err := strconv.ParseInt(string(payload), 10, 64); err == nil && ran > now.UnixMilli() {
		now = time.UnixMilli(ran).In(now.Location())
	}
	next, err := s.After(now)
	if !setFor.IsZero() && setFor.Sub(next) < time.Millisecond {
		next = time.Time{}
	}
	return next, err
}

// OnRun returns the time and the payload of the alarm that follows the run which was due at some time.
func (s Schedule) OnRun(now, due time.Time) (next time.Time, payload []byte, err error) {
	// Counting from the time that was due keeps an interval from drifting. A cron library may go by its argument's zone.
	next, err = s.After(due.In(now.Location()))
	if err == nil && !next.IsZero() && !next.After(now) {
		next, err = s.After(now)
	}
	if next.IsZero() {
		next = afterLastRun
	}
	return next, strconv.AppendInt(nil, due.UnixMilli(), 10), err
}

// startSchedules goes by way of an alarm, so that a hook for waking which fails, or kills its host, is put off as an alarm's is.
func (s *Shard) startSchedules(a *actor) {
	if a.phase == serving && !a.lost && !a.garbled && len(s.alarms[a]) == 0 {
		s.engage(a)
		writes := alarms{SchedulePrefix: {Due: wire.Millis(s.cfg.Wall())}}
		a.size.State += writes.growthOver(nil)
		s.commitAlarms(a, writes)
	}
}
