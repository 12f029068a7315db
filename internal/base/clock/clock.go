// Package clock reads the one clock that leases are timed on. It ignores the
// wall clock, and keeps running while the process is frozen or the machine sleeps.
//
// A reading is a time.Duration since some moment in the past, and means nothing
// on another machine. Protocol code is handed readings and never takes its own.
package clock

import (
	"sync/atomic"
	"time"
)

// shift is what Now adds to the system's clock.
var shift atomic.Int64

// Shift puts this process's clock forward, and with it all work that is done at multiples of a period.
// A process does so before it times anything.
func Shift(d time.Duration) { shift.Add(int64(d)) }

// Shifted returns how far the clock has been put forward.
func Shifted() time.Duration { return time.Duration(shift.Load()) }

// Outlast returns how long to wait here to be sure that d has passed on any other
// machine. It is Berth's one assumption about clocks: their rates differ by under 5%.
func Outlast(d time.Duration) time.Duration { return d + d/20 }
