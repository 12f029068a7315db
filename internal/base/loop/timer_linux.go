package loop

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"berth.dev/berth/internal/base/clock"
	"berth.dev/berth/internal/base/timer"
)

// Timer wakes a task after a wait that is too short for a runtime timer, which an idle process rounds up to a millisecond.
// It falls due as a packet would arrive, so it starts no goroutine, and it waits for the end of any interval.
type Timer struct{ entry timer.Timer }

// timers are the process's that are set. They share one timerfd, which the loop watches like a socket.
type timers struct {
	fd   int
	task Task

	mu    sync.Mutex
	queue timer.Queue
}

var processTimers = sync.OnceValue(func() *timers {
	t := &timers{fd: must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC))}
	t.task.Stage, t.task.Do = Link, t.fire
	must(0, Watch(t.fd, &t.task, false))
	return t
})

// NewTimer returns a Timer that is not set.
func NewTimer(t *Task) *Timer { return &Timer{timer.Timer{Fire: t.Wake}} }

// Set has the task woken at a reading of clock.Now, instead of any other.
func (t *Timer) Set(due time.Duration) {
	all := processTimers()
	all.mu.Lock()
	defer all.mu.Unlock()
	first, anySet := all.queue.Next()
	if all.queue.Set(&t.entry, due); !anySet || due < first {
		setTimerfd(all.fd, due-clock.Now())
	}
}

func (t *timers) fire() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := clock.Now()
	t.queue.Run(now)
	if next, anySet := t.queue.Next(); anySet {
		setTimerfd(t.fd, next-now)
	}
}
