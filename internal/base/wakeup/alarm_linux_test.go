package wakeup

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"berth.dev/berth/internal/base/clock"
)

// The thread that the poller wakes stops polling to run the goroutine, and may wake no other thread to take over.
// Unless the runtime's monitor thread then wakes up, nobody sees the kernel's timer until that goroutine has finished.
func TestTimersFireWhileAnIdleProcessStartsALongComputation(t *testing.T) {
	inBothModes(t, func(t *testing.T) {
		runtime.GC() // a collection would wake other threads
		socket := newAlarm()
		defer socket.file.Close()
		for range 4 {
			var fired atomic.Bool
			start := clock.Now() + 30*time.Millisecond
			NewTimer(func() { fired.Store(true) }).Set(start + 5*time.Millisecond)
			socket.wait(func() bool {
				left := start - clock.Now()
				if left > 0 {
					socket.set(left, false)
				}
				return left <= 0
			})
			for !fired.Load() {
				if clock.Now() > start+3*time.Second {
					t.Fatal("the timer waited for the computation")
				}
			}
			t.Log(clock.Now() - start)
		}
	})
}
