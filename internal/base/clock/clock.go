// Package clock reads the one clock that leases are timed on. It ignores the
// wall clock, and keeps running while the process is frozen or the machine sleeps.
//
// A reading is a time.Duration since some moment in the past, and means nothing
// on another machine. Protocol code is handed readings and never takes its own.
package clock

import "time"

// Outlast returns how long to wait here to be sure that d has passed on any other
// machine. It is Berth's one assumption about clocks: their rates differ by under 5%.
func Outlast(d time.Duration) time.Duration { return d + d/20 }
