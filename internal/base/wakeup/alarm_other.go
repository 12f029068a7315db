//go:build !linux

package wakeup

import (
	"time"

	"berth.dev/berth/internal/base/clock"
)

// alarm is always a runtime timer on this system.
type alarm struct{ timer *time.Timer }

func newAlarm() *alarm { return &alarm{time.NewTimer(time.Hour)} }

func (a *alarm) set(d time.Duration, _ bool) { a.timer.Reset(d) }

func (a *alarm) wait(done func() bool) {
	for !done() {
		<-a.timer.C
	}
}

// keepMonitorAwake is not needed beside a runtime timer.
func keepMonitorAwake() {}

// cpuTime is not measured here, so the process always counts as busy.
func cpuTime() time.Duration { return clock.Now() }
