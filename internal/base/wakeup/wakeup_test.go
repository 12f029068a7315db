package wakeup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
)

// inBothModes runs a test while the dispatcher waits for the kernel's timer, and while it waits for the runtime's.
func inBothModes(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	for name, busy := range map[string]bool{"idle": false, "busy": true} {
		set := make(chan struct{})
		NewTimer(func() {
			process().sampledAt = clock.Now() + time.Hour // so that no sample changes the mode
			process().busy.Store(busy)
			close(set)
		}).Set(0)
		<-set
		t.Run(name, test)
	}
}

func TestTimersFireInOrderAndNeverEarly(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		start, fired := clock.Now(), make(chan time.Duration, 4)
		stopped := NewTimer(func() { t.Error("a timer fired after it was stopped") })
		stopped.Set(start + time.Hour)
		stopped.Stop()
		waits := []time.Duration{-time.Second, 3 * time.Millisecond, 10 * time.Millisecond}
		for _, wait := range waits {
			timer := NewTimer(func() {
				if clock.Now() < start+wait {
					t.Errorf("the timer for %v fired early", wait)
				}
				fired <- wait
			})
			timer.Set(start + time.Hour)
			timer.Set(start + wait)
		}
		for _, want := range waits {
			if got := <-fired; got != want {
				t.Errorf("the timer for %v fired, want %v", got, want)
			}
		}
	})
}

// A lost wake-up would stop a node's elections and leases. This test hangs if there is one.
func TestNoWakeUpIsLost(t *testing.T) {
	inBothModes(t, func(*testing.T) {
		fired := make(chan struct{}, 1)
		timer := NewTimer(func() { fired <- struct{}{} })
		for i := range time.Duration(300) {
			if i%7 == 0 { // the mode may change between any two waits
				process().busy.Store(!Busy())
			}
			timer.Set(clock.Now() + i%20*time.Microsecond)
			<-fired
		}
	})
}

func TestRepeatNeverOverlapsOrOutlivesItsCaller(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var running, returned atomic.Bool
		calls := 0
		Repeat(ctx, 200*time.Microsecond, func() {
			if running.Swap(true) || returned.Load() {
				t.Error("the function was called during another call, or after the end")
			}
			process().busy.Store(calls%5 < 2)
			time.Sleep(300 * time.Microsecond)
			calls++
			if calls == 30 {
				cancel()
			}
			running.Store(false)
		})
		returned.Store(true)
		if running.Load() {
			t.Error("Repeat returned during a call")
		}
	})
}

func TestSlowWorkOfABusyProcessHoldsUpNoTimer(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		process().busy.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		Repeat(ctx, time.Millisecond, func() {
			fired := make(chan struct{})
			NewTimer(func() { close(fired) }).Set(clock.Now())
			<-fired
			cancel()
		})
	})
}

func TestOnlySustainedWorkMakesAProcessBusy(t *testing.T) {
	var d dispatcher
	var now, used time.Duration
	run := func(samples int, cpuEach time.Duration) (busy bool) {
		for range samples {
			now, used = now+20*time.Millisecond, used+cpuEach
			d.sample(now, func() time.Duration { return used })
		}
		return d.busy.Load()
	}
	if run(100, time.Millisecond) || run(1, 8*time.Millisecond) || run(10, 0) {
		t.Error("periodic work made it busy")
	}
	if !run(1, 20*time.Millisecond) {
		t.Error("it is idle after a sample at a whole core")
	}
	if !run(100, 40*time.Millisecond) || !run(25, 0) {
		t.Error("it is idle after being starved for half a second")
	}
	if run(25, 0) {
		t.Error("it is busy after a second of no work")
	}
}

func TestUntilFollowsAShiftOfTheClock(t *testing.T) {
	const period, shift = 100_000 * time.Hour, 60 * time.Millisecond
	unshifted := clock.Now()
	clock.Shift(shift)
	before, left, after := clock.Now(), Until(period), clock.Now()
	if before < unshifted+shift {
		t.Errorf("the clock went from %v to %v", unshifted, before)
	}
	if before+left > period+shift/2 || after+left < period-shift/2 {
		t.Errorf("between %v and %v, %v was left of %v", before, after, left, period)
	}
}
