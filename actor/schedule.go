package actor

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// Schedule is work that repeats by itself, from when an actor first wakes until it is destroyed. It wakes the actor if need be.
//
// It is an alarm that is set again together with the writes of its run. So a run is never early, its writes take effect once, and
// one that fails is tried again, as [Spec.OnAlarm] is, before any later one. Runs that were missed become one.
type Schedule[S any] struct {
	// Next returns the first time to run that is later than after, or the zero time if there is none. See [Every].
	// A cron library's method of that name will do.
	Next func(after time.Time) time.Time
	// Run gets the time for which it was due.
	Run func(ctx *Context, state *S, at time.Time) error
}

// Schedules are a kind's, by name. Each takes one of an actor's [MaxAlarms].
type Schedules[S any] map[string]Schedule[S]

// Every returns a [Schedule.Next] for a fixed interval.
func Every(interval time.Duration) func(after time.Time) time.Time {
	return func(after time.Time) time.Time { return after.Add(interval) }
}

// schedulePrefix starts the name of a schedule's alarm, in both SDKs.
const schedulePrefix = "$schedule:"

// never is the time of the alarm of a schedule that has had its last run. The alarm stays for the sake of its payload.
var never = time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)

func isSchedule(alarm string) bool { return strings.HasPrefix(alarm, schedulePrefix) }

func (all Schedules[S]) check() error {
	for name, schedule := range all {
		if !wire.ValidName(name) || schedule.Next == nil || schedule.Run == nil {
			return fmt.Errorf("the schedule %q needs a Next, a Run, and a name such as a method has", name)
		}
		if _, err := schedule.next(name, time.Now()); err != nil {
			return err
		}
	}
	return nil
}

func (s Schedule[S]) next(name string, after time.Time) (time.Time, error) {
	next := s.Next(after)
	if !next.IsZero() && !next.After(after) {
		return next, fmt.Errorf("the schedule %q gives %v as its next time after %v", name, next, after)
	}
	return next, nil
}

// before returns a hook for waking that first sets each alarm that is missing, or is later than a deploy now wants it.
func (all Schedules[S]) before(onWake func(*Context, *S) error) func(*Context, *S) error {
	if len(all) == 0 {
		return onWake
	}
	names := slices.Sorted(maps.Keys(all))
	return func(ctx *Context, state *S) error {
		for _, name := range names {
			// The payload is when the last run was due. A clock that is behind would otherwise ask for that run again.
			set, ok := ctx.alarm(schedulePrefix + name)
			after := ctx.Now()
			if ran, err := strconv.ParseInt(string(set.Payload), 10, 64); err == nil && ran > after.UnixMilli() {
				after = time.UnixMilli(ran).In(after.Location())
			}
			next, err := all[name].next(name, after)
			if err != nil {
				return err
			}
			if !next.IsZero() && (!ok || set.At.Sub(next) >= time.Millisecond) {
				ctx.setSchedule(name, next, set.Payload)
			}
		}
		if onWake == nil {
			return nil
		}
		return onWake(ctx, state)
	}
}

// ring lets the alarm of a schedule that the kind no longer has lapse.
func (all Schedules[S]) ring(ctx *Context, state *S, alarm Alarm) error {
	name, now := strings.TrimPrefix(alarm.Name, schedulePrefix), ctx.Now()
	schedule, ok := all[name]
	if !ok {
		return nil
	}
	// Counting from the time that was due keeps an interval from drifting. A cron library may go by its argument's zone.
	next, err := schedule.next(name, alarm.At.In(now.Location()))
	if err == nil && !next.IsZero() && !next.After(now) {
		next, err = schedule.next(name, now)
	}
	if err != nil {
		return err
	}
	if next.IsZero() {
		next = never
	}
	ctx.setSchedule(name, next, strconv.AppendInt(nil, alarm.At.UnixMilli(), 10))
	return schedule.Run(ctx, state, alarm.At)
}

func (c *Context) setSchedule(name string, at time.Time, payload []byte) {
	c.write("SetAlarm", func(call *host.Call) { c.shard.core.SetAlarm(call, schedulePrefix+name, at, payload) })
}
