// Package wakeup runs a node's timers so that they wake as few threads as possible.
//
// An idle node spends its CPU time on waking up, and hardly any on the work that it wakes for. Two things reduce that:
//
//   - Periodic work runs at multiples of its period on clock.Now, so work with different periods shares one wake-up, and
//     what it sends to one peer shares one packet.
//   - An idle process waits for one kernel timer, which wakes one thread. A runtime timer wakes three, some of them twice.
//
// A busy process waits for a runtime timer instead. It has threads awake anyway, and the scheduler runs a timer's goroutine
// next, whereas one that the network poller woke would queue behind every runnable goroutine. See journal/idle-cost.md.
package wakeup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/timer"
)

const (
	// The process is busy once it has used busyExcess more CPU time than 1/busyShare of a core would give it.
	// An idle node's bursts of periodic work stay below that, and a flood of requests passes it within one sample.
	busyShare  = 8
	busyExcess = 10 * time.Millisecond
	// maxExcess makes it idle again within a second.
	maxExcess = time.Second / busyShare
	// sampleEvery is the least time between two samples of its CPU time.
	sampleEvery = 15 * time.Millisecond
)

// dispatcher is the timers that are set, and the goroutine that calls their functions.
type dispatcher struct {
	alarm *alarm
	busy  atomic.Bool

	mu      sync.Mutex
	timers  timer.Queue
	fired   []func() // of the timers that have just been taken from the queue
	waiting bool     // for the alarm, which must then be moved if an earlier timer is set

	// These belong to the goroutine.
	sampledAt, cpuTime, excess time.Duration
}

var process = sync.OnceValue(func() *dispatcher {
	d := &dispatcher{alarm: newAlarm()}
	go d.run()
	keepMonitorAwake()
	return d
})

func (d *dispatcher) run() {
	for {
		d.alarm.wait(d.takeDue)
		d.sample(clock.Now(), cpuTime)
		for _, fn := range d.fired {
			fn()
		}
		clear(d.fired)
		d.fired = d.fired[:0]
	}
}

// takeDue reports whether any timers were due. If none was, it sets the alarm for the first.
func (d *dispatcher) takeDue() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock.Now()
	d.timers.Run(now)
	d.waiting = len(d.fired) == 0
	if d.waiting {
		d.setAlarm(now)
	}
	return !d.waiting
}

func (d *dispatcher) setAlarm(now time.Duration) {
	due, ok := d.timers.Next()
	if !ok {
		due = now + time.Hour
	}
	d.alarm.set(due-now, d.busy.Load())
}

// sample decides whether the process is busy.
func (d *dispatcher) sample(now time.Duration, readCPUTime func() time.Duration) {
	elapsed := now - d.sampledAt
	if elapsed < sampleEvery {
		return
	}
	used := readCPUTime()
	d.excess = min(max(0, d.excess+used-d.cpuTime-elapsed/busyShare), maxExcess)
	d.sampledAt, d.cpuTime = now, used
	d.busy.Store(d.excess >= busyExcess)
}

// Busy reports whether the process has lately used a good part of a core. It is only current while some timer fires often.
func Busy() bool { return process().busy.Load() }

// Timer calls a function once for each time that it is set and falls due.
type Timer struct{ entry timer.Timer }

// NewTimer returns a Timer that is not set. One goroutine calls the functions of all timers, so fn must be brief and must not block.
func NewTimer(fn func()) *Timer {
	d := process()
	return &Timer{timer.Timer{Fire: func() { d.fired = append(d.fired, fn) }}}
}

// Set makes the timer fall due at a reading of clock.Now, instead of any other.
func (t *Timer) Set(due time.Duration) {
	d := process()
	d.mu.Lock()
	defer d.mu.Unlock()
	first, ok := d.timers.Next()
	d.timers.Set(&t.entry, due)
	if d.waiting && (!ok || due < first) {
		d.setAlarm(clock.Now())
	}
}

// Stop keeps the timer from firing, unless it has already fallen due.
func (t *Timer) Stop() {
	d := process()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timers.Stop(&t.entry)
}

// Every calls fn at each multiple of the period until ctx ends, and skips those that the process has missed. It returns at once.
// As for a Timer, fn must be brief and must not block.
func Every(ctx context.Context, period time.Duration, fn func()) {
	var t *Timer
	setNext := func() { t.Set(clock.Now().Truncate(period) + period) }
	t = NewTimer(func() {
		if ctx.Err() == nil {
			setNext()
			fn()
		}
	})
	setNext()
}

// Tick is time.Tick at the multiples of the period, until ctx ends. It is for work that may block.
func Tick(ctx context.Context, period time.Duration) <-chan struct{} {
	tick := make(chan struct{}, 1)
	Every(ctx, period, func() { offer(tick) })
	return tick
}

// Repeat calls fn at each multiple of the period, and returns once ctx has ended and fn will be called no more. It is for work
// that never waits for a disk or a peer, and that takes long only under load. While the process is idle the timers' goroutine calls
// fn, which spares waking another thread. While it is busy the caller's goroutine does, so that fn holds up no other timer.
func Repeat(ctx context.Context, period time.Duration, fn func()) {
	var running sync.Mutex
	tick := make(chan struct{}, 1)
	Every(ctx, period, func() {
		if Busy() || !running.TryLock() {
			offer(tick)
			return
		}
		defer running.Unlock()
		fn()
	})
	for {
		select {
		case <-ctx.Done():
			running.Lock() // for good
			return
		case <-tick:
			running.Lock()
			fn()
			running.Unlock()
		}
	}
}

func offer(tick chan<- struct{}) {
	select {
	case tick <- struct{}{}:
	default:
	}
}

// origin is when clock.Now was 0, before any shift.
var origin = time.Now().Add(-clock.Now())

// Until returns the time until the next multiple of the period, so that a runtime timer can share a wake-up with other work.
// It uses only package time, and so also works under testing/synctest, and starts no goroutine in a host's or a client's process.
func Until(period time.Duration) time.Duration {
	elapsed := max(0, time.Since(origin)) // under synctest the origin is in the future, and must not make a test's timing vary
	return period - (elapsed+clock.Shifted())%period
}

// After is time.After for the next multiple of the period.
func After(period time.Duration) <-chan time.Time { return time.After(Until(period)) }
