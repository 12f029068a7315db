package actor

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// Schedule is work that repeats by itself, from when an actor is created until it is destroyed. It wakes the actor if need be.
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

func isSchedule(alarm string) bool { return strings.HasPrefix(alarm, host.SchedulePrefix) }

func (all Schedules[S]) check() error {
	for name, schedule := range all {
		if !wire.ValidName(name) || schedule.Next == nil || schedule.Run == nil {
			return fmt.Errorf("the schedule %q needs a Next, a Run, and a name such as a method has", name)
		}
		if _, err := schedule.times(name).After(time.Now()); err != nil {
			return err
		}
	}
	return nil
}

func (s Schedule[S]) times(name string) host.Schedule { return host.Schedule{Name: name, Next: s.Next} }

// before returns a hook for waking that first sets each alarm that is missing, or is later than a deploy now wants it.
func (all Schedules[S]) before(onWake func(*Context, *S) error) func(*Context, *S) error {
	if len(all) == 0 {
		return onWake
	}
	names := slices.Sorted(maps.Keys(all))
	return func(ctx *Context, state *S) error {
		for _, name := range names {
			var set *wire.Alarm
			ctx.read(func(call *host.Call) { set = ctx.shard.core.Alarm(call, host.SchedulePrefix+name) })
			next, err := all[name].times(name).OnWake(ctx.Now(), set)
			if err != nil {
				return err
			}
			if next != nil {
				ctx.setSchedule(name, next)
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
	name := strings.TrimPrefix(alarm.Name, host.SchedulePrefix)
	schedule, ok := all[name]
	if !ok {
		return nil
	}
	if err := ctx.setNextRun(schedule.times(name), alarm.At); err != nil {
		return err
	}
	return schedule.Run(ctx, state, alarm.At)
}

// setNextRun is for a run that is about to start, and was due at some time.
func (c *Context) setNextRun(schedule host.Schedule, due time.Time) error {
	next, err := schedule.OnRun(c.Now(), due)
	if err == nil {
		c.setSchedule(schedule.Name, next)
	}
	return err
}

func (c *Context) setSchedule(name string, next *host.NextRun) {
	c.write("SetAlarm", func(call *host.Call) { c.shard.core.SetSchedule(call, name, next) })
}
