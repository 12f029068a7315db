package host

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"berth.dev/berth/internal/wire"
)

// SchedulePrefix starts the name of a schedule's alarm, in both SDKs. The alarm with only this as its name does nothing but wake its actor.
const SchedulePrefix = "$schedule:"

// afterLastRun is the time of the alarm of a schedule that has had its last run. The alarm stays for the sake of its payload.
var afterLastRun = time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)

// jitterSamples is how many answers of a schedule's function show how much they differ.
const jitterSamples = 32

// longestSkip bounds the search for a time about which a schedule's function gives a usable answer.
const longestSkip = 72 * time.Hour

// Schedule works out the times of an alarm that is set again with the writes of each of its runs.
// It calls the program's own code, so a handler uses it, and never a Shard.
type Schedule struct {
	Name string
	// Next returns the first time to run that is later than after, or the zero time if there is none.
	Next func(after time.Time) time.Time
}

// After calls Next, and refuses a time that would have the alarm ring for ever.
// Some cron libraries give one around a change of the clocks, so it first asks about ever later times.
func (s Schedule) After(after time.Time) (time.Time, error) {
	for skip := time.Duration(0); skip < longestSkip; skip += max(time.Second, (skip / 8).Truncate(time.Second)) {
		if next := s.Next(after.Add(skip)); next.IsZero() || next.After(after.Add(skip)) {
			return next, nil
		}
	}
	return after, fmt.Errorf("the schedule %q gives %v as its next time after %v", s.Name, s.Next(after), after)
}

// NextRun is what a schedule's alarm is to be set to.
type NextRun struct {
	At      time.Time
	from    time.Time // what Next was asked
	payload []byte    // when the last run was due
}

// SetSchedule is SetAlarm for a schedule.
func (s *Shard) SetSchedule(c *Call, name string, next *NextRun) {
	alarm := s.newAlarm(c, next.At, next.payload)
	alarm.CountedFrom = roundedUp(next.from)
	s.writeAlarm(c, SchedulePrefix+name, alarm)
}

// OnWake takes the schedule's alarm, and returns nil unless that is missing, or is later than a deploy now wants it.
func (s Schedule) OnWake(now time.Time, set *wire.Alarm) (*NextRun, error) {
	local := func(ms uint64) time.Time { return time.UnixMilli(int64(ms)).In(now.Location()) }
	ran, _ := strconv.ParseUint(string(set.GetPayload()), 10, 63) // 0 before the first run
	// Only another answer to the same question shows a deploy. Asked afresh, as in the hour that repeats when summer time ends,
	// an unchanged Next may give an earlier time than it did.
	if from := cmp.Or(set.GetCountedFrom(), ran); from != 0 && from <= roundedUp(now) && !s.nowEarlier(local(from), local(set.At)) {
		return nil, nil
	}
	if ran > wire.Millis(now) { // a clock that is behind would ask for that run again
		now = local(ran)
	}
	next, err := s.After(now)
	if err != nil && set != nil { // its run will say so, and calls need not fail meanwhile
		next, err = time.Time{}, nil
	}
	if err != nil || next.IsZero() || set != nil && roundedUp(next) >= set.At {
		return nil, err
	}
	return &NextRun{next, now, set.GetPayload()}, nil
}

// nowEarlier reports whether Next no longer gives as late a time as it did. One with jitter must fall short by more than its answers differ.
func (s Schedule) nowEarlier(after, gave time.Time) bool {
	earliest, latest := uint64(math.MaxUint64), uint64(0)
	for range jitterSamples {
		next := s.Next(after)
		earliest, latest = min(earliest, roundedUp(next)), max(latest, roundedUp(next))
		if !next.After(after) || 2*latest-earliest >= wire.Millis(gave) {
			return false
		}
	}
	return true
}

// OnRun returns what follows the run which was due at some time.
func (s Schedule) OnRun(now, due time.Time) (*NextRun, error) {
	// Counting from the time that was due keeps an interval from drifting. A cron library may go by its argument's zone.
	from := due.In(now.Location())
	next, err := s.After(from)
	if err != nil || !next.IsZero() && !next.After(now) {
		from = now
		next, err = s.After(now)
	}
	if next.IsZero() {
		next = afterLastRun
	}
	return &NextRun{next, from, strconv.AppendInt(nil, due.UnixMilli(), 10)}, err
}

// startSchedules goes by way of an alarm, so that a hook for waking which fails, or kills its host, is put off as an alarm's is.
func (s *Shard) startSchedules(a *actor) {
	if a.phase == serving && !a.lost && !a.garbled && len(s.alarms[a]) == 0 {
		s.setWakingAlarm(a)
	}
}

// wakeSchedules sees that a generation which only runs tasks still runs its hook for waking, since that sets the schedules of a new deploy.
func (k *tasks) wakeSchedules() {
	if a := k.a; a.kind.Schedules && !a.woken && a.work.running == nil && k.s.alarms[a][SchedulePrefix] == nil {
		k.s.setWakingAlarm(a)
	}
}

func (s *Shard) setWakingAlarm(a *actor) {
	s.engage(a)
	writes := alarms{SchedulePrefix: {Due: wire.Millis(s.cfg.Wall())}}
	a.size.State += writes.growthOver(nil)
	s.commitAlarms(a, writes)
}
