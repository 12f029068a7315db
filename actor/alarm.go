package actor

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"berth.dev/berth/internal/sdkcore/host"
	"berth.dev/berth/internal/wire"
)

// Limits on an actor's alarms. A call that breaks one fails with too_large.
const (
	// MaxAlarms bounds how many an actor has at once.
	MaxAlarms = host.MaxAlarms
	// MaxAlarmName bounds a name, in bytes.
	MaxAlarmName = host.MaxAlarmName
	// MaxAlarmPayload bounds a payload, in bytes.
	MaxAlarmPayload = host.MaxAlarmPayload
)

// Alarm is an actor's note to itself, to be handed to [Spec.OnAlarm] at a later time.
type Alarm struct {
	Name string
	// At is the time that it was set for, in UTC and rounded up to a millisecond.
	At      time.Time
	Payload []byte
	// Failures counts the times that OnAlarm has failed for it.
	Failures int
}

func newAlarm(name string, saved *wire.Alarm) Alarm {
	return Alarm{Name: name, At: time.UnixMilli(int64(saved.At)).UTC(), Payload: bytes.Clone(saved.Payload), Failures: int(saved.Failures)}
}

// ring fails in a kind that has lost its hook, so that its alarms wait for a host that has one.
func (s Spec[S]) ring(ctx *Context, state *S, _ []byte) ([]byte, error) {
	alarm, err := newAlarm(ctx.call.Ringing()), errors.New("the kind has no OnAlarm")
	if isSchedule(alarm.Name) {
		err = s.Schedules.ring(ctx, state, alarm)
	} else if s.OnAlarm != nil {
		err = s.OnAlarm(ctx, state, alarm)
	}
	if err != nil { // no caller will hear of it
		ctx.shard.server.log.Warn("alarm failed", "key", ctx.call.Request.Key, "alarm", alarm.Name, "failures", alarm.Failures+1, "error", err)
	}
	return nil, err
}

// Now returns the time on this host's wall clock. Prefer it to [time.Now], since a test can move it: see package actortest.
func (c *Context) Now() time.Time { return c.shard.server.cfg.Wall() }

// SetAlarm has [Spec.OnAlarm] run at or after the given time, even if the actor is asleep by then.
// It replaces any alarm of that name. Like every write, it takes effect only if the handler succeeds.
//
// It panics if the kind has no OnAlarm, or the name starts with "$schedule:".
func (c *Context) SetAlarm(name string, at time.Time, payload []byte) {
	if !c.call.Kind().Alarms {
		panic("actor: SetAlarm in a kind that has no OnAlarm")
	}
	if isSchedule(name) {
		panic("actor: SetAlarm with a name that is kept for schedules")
	}
	payload = bytes.Clone(payload)
	c.write("SetAlarm", func(call *host.Call) { c.shard.core.SetAlarm(call, name, at, payload) })
}

// CancelAlarm removes an alarm, if there is one of that name.
func (c *Context) CancelAlarm(name string) {
	if isSchedule(name) {
		return
	}
	c.write("CancelAlarm", func(call *host.Call) { c.shard.core.CancelAlarm(call, name) })
}

// Alarm returns an alarm that has yet to run. It sees the call's own writes.
func (c *Context) Alarm(name string) (alarm Alarm, ok bool) {
	if isSchedule(name) {
		return Alarm{}, false
	}
	c.read(func(call *host.Call) {
		if saved := c.shard.core.Alarm(call, name); saved != nil {
			alarm, ok = newAlarm(name, saved), true
		}
	})
	return alarm, ok
}

// Alarms returns all that have yet to run, in the order in which they will.
func (c *Context) Alarms() []Alarm {
	var alarms []Alarm
	c.read(func(call *host.Call) {
		for _, name := range slices.DeleteFunc(c.shard.core.AlarmNames(call), isSchedule) {
			alarms = append(alarms, newAlarm(name, c.shard.core.Alarm(call, name)))
		}
	})
	return alarms
}
